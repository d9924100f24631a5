package iso20022

import (
	"fmt"
	"slices"
	"strings"

	"marlowe.example/marrow/client/details"
)

// Encode is the inverse of DecodeDetails, for details that a user supplies. It refuses what it would drop.
func (d Details) Encode() ([]byte, error) {
	for path, text := range d {
		switch {
		case path == "" || !slices.Contains(detailPaths, path):
			return nil, fmt.Errorf("the path %.64q is unknown, expected one such as Cdtr/Nm, CdtrAcct/Id/IBAN or RmtInf/Ustrd", path)
		case text == "" || strings.Contains(text, fieldTerminator):
			return nil, fmt.Errorf("the text of %s is empty or has a zero byte", path)
		}
	}
	encoded := fields(d).encodeDetails()
	if len(encoded) > details.MaxPlaintextBytes {
		return nil, fmt.Errorf("the details have %d bytes, the limit is %d", len(encoded), details.MaxPlaintextBytes)
	}
	return encoded, nil
}

// GetCause returns the cause of NewUnreadableDetails, or "" for other details.
func (d Details) GetCause() string { return d[causeKey] }
