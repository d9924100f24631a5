package iso20022

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// Kind is a message type, without its variant and version.
type Kind string

// The kinds that this package reads or writes.
const (
	KindInitiation     Kind = "pain.001"
	KindCreditTransfer Kind = "pacs.008"
	KindStatusRequest  Kind = "pacs.028"
	KindStatusReport   Kind = "pacs.002"
	KindReturn         Kind = "pacs.004"
	KindRecall         Kind = "camt.056"
	KindRecallAnswer   Kind = "camt.029"
	KindAccountReport  Kind = "camt.052"
	KindStatement      Kind = "camt.053"
	KindNotification   Kind = "camt.054"
)

// kindSchema describes the versions of a kind, which all have the variant 001.
type kindSchema struct {
	rootElement string
	// writtenVersion is the one that this package writes.
	writtenVersion int
	// firstVersion and lastVersion bound those that it reads. They are 0 if it reads none.
	firstVersion, lastVersion int
}

var (
	kindSchemas = map[Kind]kindSchema{
		KindInitiation:     {"CstmrCdtTrfInitn", 0, 3, 12},
		KindCreditTransfer: {"FIToFICstmrCdtTrf", 8, 2, 13},
		KindStatusRequest:  {"FIToFIPmtStsReq", 0, 1, 6},
		KindStatusReport:   {"FIToFIPmtStsRpt", 10, 3, 15},
		KindReturn:         {"PmtRtr", 10, 2, 14},
		KindRecall:         {"FIToFIPmtCxlReq", 8, 1, 11},
		KindRecallAnswer:   {"RsltnOfInvstgtn", 9, 3, 13},
		KindAccountReport:  {rootElement: "BkToCstmrAcctRpt", writtenVersion: 8},
		KindStatement:      {rootElement: "BkToCstmrStmt", writtenVersion: 8},
		KindNotification:   {rootElement: "BkToCstmrDbtCdtNtfctn", writtenVersion: 8},
	}
	kindPattern = regexp.MustCompile(`^[a-z]{4}\.\d{3}`)
	// messageNamePattern also finds the name in the namespaces of national variants.
	messageNamePattern = regexp.MustCompile(`[a-z]{4}\.\d{3}\.\d{3}\.\d{2}`)
)

// IsPayment reports whether Read and Parse read k. ParseRequest reads the other results of DetectKind.
func (k Kind) IsPayment() bool { return k == KindInitiation || k == KindCreditTransfer }

func (k Kind) formatName(version int) string { return fmt.Sprintf("%s.001.%02d", k, version) }

// formatWrittenName returns the name of the version that this package writes.
func (k Kind) formatWrittenName() string { return k.formatName(kindSchemas[k].writtenVersion) }

// messageType is a readable version of a kind.
type messageType struct {
	Kind Kind
	// Name is the kind with its variant and version, such as pain.001.001.09.
	Name    string
	version int
}

// parseNamespace fails unless namespace is that of a readable message.
func parseNamespace(namespace string) (t messageType, err error) {
	const kindLength, versionIndex = len(KindReturn), len("pacs.004.001.")
	if t.Name = messageNamePattern.FindString(strings.TrimPrefix(namespace, namespacePrefix)); t.Name != "" {
		t.Kind = Kind(t.Name[:kindLength])
		t.version, _ = strconv.Atoi(t.Name[versionIndex:]) // The pattern has matched two digits.
	}
	switch schema := kindSchemas[t.Kind]; {
	case schema.lastVersion == 0:
		return t, fmt.Errorf("unsupported message %.100q: expected the namespace of pain.001 or pacs.008, "+
			"or at a gateway of pacs.002, pacs.004, pacs.028, camt.029 or camt.056", namespace)
	case t.Name[kindLength:versionIndex] != ".001." || t.version < schema.firstVersion || t.version > schema.lastVersion:
		return t, fmt.Errorf("unsupported message %.100q: expected a version from %s to %s",
			namespace, t.Kind.formatName(schema.firstVersion), t.Kind.formatName(schema.lastVersion))
	}
	return t, nil
}

// DetectKind returns the kind of the message in data, or an error if this package cannot read that kind or version.
func DetectKind(data []byte) (kind Kind, err error) {
	err = parseElements(data, true, func(r *elementReader) error {
		t, err := r.readMessageType()
		kind = t.Kind
		return err
	})
	return kind, err
}
