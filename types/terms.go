package types

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"
	"time"
)

// MaxOpenDuration bounds how far the deadline of a payment is after the expiry of its transaction.
// It is below the minimum retention of blocks, so a node has the item of each open payment.
const MaxOpenDuration = 23 * time.Hour

// Deadline is the last block time at which a payment can settle, in Unix milliseconds. Its text is RFC 3339.
type Deadline int64

// NewDeadline truncates limit to milliseconds.
func NewDeadline(limit time.Time) Deadline { return Deadline(limit.UnixMilli()) }

// Time returns d in UTC.
func (d Deadline) Time() time.Time { return time.UnixMilli(int64(d)).UTC() }

// MarshalText implements encoding.TextMarshaler.
func (d Deadline) MarshalText() ([]byte, error) { return d.Time().MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Deadline) UnmarshalText(text []byte) error {
	var limit time.Time
	if err := limit.UnmarshalText(text); err != nil {
		return err
	}
	if *d = NewDeadline(limit); !d.Time().Equal(limit) {
		return fmt.Errorf("deadline %.48q is not a whole number of milliseconds", text)
	}
	return nil
}

// ReasonCode is 1 to 4 of the characters A to Z and 0 to 9, such as ISO 20022's AC04, padded with zero bytes.
// The zero value stands for no reason.
type ReasonCode [4]byte

// ParseReasonCode is the inverse of ReasonCode.String for a code that is not zero.
func ParseReasonCode(text string) (code ReasonCode, err error) {
	if text == "" || len(text) > len(code) || strings.Trim(text, "ABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789") != "" {
		return code, fmt.Errorf("reason code is %.16q, expected 1 to 4 upper-case letters or digits, such as AC04", text)
	}
	copy(code[:], text)
	return code, nil
}

// String returns the code without its padding.
func (r ReasonCode) String() string { return string(bytes.TrimRight(r[:], "\x00")) }

// MarshalText implements encoding.TextMarshaler.
func (r ReasonCode) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *ReasonCode) UnmarshalText(text []byte) (err error) {
	if *r = (ReasonCode{}); len(text) > 0 {
		*r, err = ParseReasonCode(string(text))
	}
	return err
}

// Terms are the fields that follow those of a transfer in an item of an extended kind. They are signed and are
// in the item's leaf, but do not identify it: a repeat with other terms is the same item, and the first terms stand.
type Terms struct {
	// Deadline is set for ItemHold and ItemQueued.
	Deadline Deadline `json:"deadline,omitzero"`
	// ReasonCode is set for ItemReject, ItemRecall and ItemRecallRefusal.
	ReasonCode ReasonCode `json:"reason_code,omitzero"`
	// Priority orders the ItemQueued payments of one account. A higher one settles first.
	Priority uint8 `json:"priority,omitzero"`
}

// MeasureTerms returns the size in bytes of the Terms of kind k.
func (k ItemKind) MeasureTerms() int {
	switch {
	case k == ItemHold:
		return 8
	case k == ItemQueued:
		return 8 + 1
	case k.HasReasonCode():
		return len(ReasonCode{})
	}
	return 0
}

// AppendTerms appends the fields of terms that kind k has.
func (k ItemKind) AppendTerms(output []byte, terms Terms) []byte {
	if k.HasDeadline() {
		output = binary.BigEndian.AppendUint64(output, uint64(terms.Deadline))
	}
	if k == ItemQueued {
		output = append(output, terms.Priority)
	}
	if k.HasReasonCode() {
		output = append(output, terms.ReasonCode[:]...)
	}
	return output
}

// DecodeTerms is the inverse of AppendTerms. data must have at least MeasureTerms bytes.
func (k ItemKind) DecodeTerms(data []byte) (terms Terms) {
	if k.HasDeadline() {
		terms.Deadline = Deadline(binary.BigEndian.Uint64(data))
	}
	if k == ItemQueued {
		terms.Priority = data[8]
	}
	if k.HasReasonCode() {
		terms.ReasonCode = ReasonCode(data)
	}
	return terms
}

// validateTerms checks that terms has exactly the fields of kind k.
func (k ItemKind) validateTerms(terms Terms) (err error) {
	var buffer [16]byte
	switch {
	case k.DecodeTerms(k.AppendTerms(buffer[:0], terms)) != terms:
		err = fmt.Errorf("terms %+v have a field that the kind %v lacks", terms, k)
	case k.HasDeadline():
		err = checkRange("deadline in Unix milliseconds", int64(terms.Deadline), 1, maxUnixMilliseconds)
	case k.HasReasonCode():
		_, err = ParseReasonCode(terms.ReasonCode.String())
	}
	return err
}

// validateInEnvelope checks an item of the extended kind k against the fields of its transaction.
func (k ItemKind) validateInEnvelope(terms Terms, expiry time.Time, isAtomic bool) error {
	if isAtomic {
		return fmt.Errorf("an all-or-nothing transaction cannot have an item of the kind %v", k)
	}
	return terms.CheckDeadline(expiry)
}

// CheckDeadline fails if the deadline is too late for a transaction with expiry.
func (t Terms) CheckDeadline(expiry time.Time) error {
	if t.Deadline > NewDeadline(expiry.Add(MaxOpenDuration)) {
		const format = "deadline %v is more than %v after the transaction's expiry %v"
		return fmt.Errorf(format, t.Deadline.Time().Format(time.RFC3339), MaxOpenDuration, expiry.UTC().Format(time.RFC3339))
	}
	return nil
}
