package types

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

// MaxSecondaryIDs bounds the secondary IDs of one transfer in the format. Rules.MaxSecondaryIDs can be lower.
const MaxSecondaryIDs = 3

// ErrLegacySecondaryIDs reports secondary IDs in a transaction for a network that cannot enforce them.
var ErrLegacySecondaryIDs = errors.New("secondary IDs need the transaction format of protocol version 5")

// SecondaryIDs are further references of a transfer, which share one namespace with its member's IDs.
// Empty elements are omitted. It is an array so that a Transfer is comparable.
type SecondaryIDs [MaxSecondaryIDs]string

// GetSecondaryIDLimit returns the number of secondary IDs that a client can give a transfer on a network that has at
// least version v. For a version that has none, it is the limit of the first that has.
func (v ProtocolVersion) GetSecondaryIDLimit() int {
	for !v.Rules().HasItemKinds {
		v++
	}
	return v.Rules().MaxSecondaryIDs
}

// List returns the elements that are not empty.
func (s SecondaryIDs) List() []string {
	if s == (SecondaryIDs{}) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s[:]), func(id string) bool { return id == "" })
}

// Truncate returns s without the IDs after its first maxCount, and those IDs.
func (s SecondaryIDs) Truncate(maxCount int) (kept SecondaryIDs, removed []string) {
	ids := s.List()
	if len(ids) <= maxCount {
		return s, nil
	}
	copy(kept[:], ids[:maxCount])
	return kept, ids[maxCount:]
}

// CountItems returns the number of items that t has in a transaction.
func (t *Transfer) CountItems() int { return 1 + len(t.SecondaryIDs.List()) }

func (t *Transfer) validateSecondaryIDs() error {
	ids := t.SecondaryIDs.List()
	if len(ids) > 0 && !t.GetKind().IsPayment() {
		return fmt.Errorf("an item of the kind %v cannot have secondary IDs", t.Kind)
	}
	for index, id := range ids {
		if err := ValidateID(id); err != nil {
			return fmt.Errorf("secondary %w", err)
		}
		if id == t.ID || slices.Contains(ids[:index], id) {
			return newRepeatedSecondaryIDError(id)
		}
	}
	return nil
}

func newRepeatedSecondaryIDError(id string) error {
	return fmt.Errorf("secondary ID %q repeats another ID of its transfer", id)
}

// validateSecondaryIDs checks the order of the items. It is a second pass, which plain transfers skip.
func (r *RawTransaction) validateSecondaryIDs() error {
	// ids has the ID of the last transfer, and then its secondary IDs so far.
	ids := make([][]byte, 0, 1+MaxSecondaryIDs)
	for index, item := range r.Items() {
		switch {
		case item.Kind.IsPayment():
			ids = ids[:0]
		case item.Kind != ItemSecondaryID:
			ids = ids[:0]
			continue
		case len(ids) == 0 || len(ids) == cap(ids):
			const format = "item %d: a secondary ID must follow a transfer, which can have at most %d"
			return fmt.Errorf(format, index, MaxSecondaryIDs)
		case slices.ContainsFunc(ids, func(id []byte) bool { return bytes.Equal(id, item.ID) }):
			return fmt.Errorf("item %d: %w", index, newRepeatedSecondaryIDError(string(item.ID)))
		}
		ids = append(ids, item.ID)
	}
	return nil
}

// ExceedsSecondaryIDLimit reports whether a transfer has more than maxCount secondary IDs.
func (r *RawTransaction) ExceedsSecondaryIDLimit(maxCount int) bool {
	if r.SecondaryIDCount <= maxCount || maxCount >= MaxSecondaryIDs {
		return false
	}
	count := 0
	for _, item := range r.Items() {
		if item.Kind != ItemSecondaryID {
			count = 0
		} else if count++; count > maxCount {
			return true
		}
	}
	return false
}

// DecodeTransfers returns the transaction's transfers with their secondary IDs.
func (r *RawTransaction) DecodeTransfers() (transfers []Transfer) {
	transferIndex := 0
	for index, item := range r.Items() {
		switch {
		case item.Kind.HasTransferFields():
			transfers, transferIndex = append(transfers, item.Transfer()), index
		case item.Kind == ItemSecondaryID:
			transfers[len(transfers)-1].SecondaryIDs[index-transferIndex-1] = string(item.ID)
		}
	}
	return transfers
}

// GetRecordedDigest returns the digest with which a block's list of IDs records the item: its own,
// or zero for a secondary ID that the item has not used. That one would hide a later use.
func (i *BlockItem) GetRecordedDigest() IDDigest {
	if i.Outcome == OutcomeSecondaryIDUnused {
		return IDDigest{}
	}
	return i.Digest()
}
