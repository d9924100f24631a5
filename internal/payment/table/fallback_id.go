package table

import (
	"fmt"
	"math"

	"marlowe.example/marrow/types"
)

// An interbank payment has its EndToEndId as its ID, so that a later export and an earlier release find it.
// It is sent under its fallback ID only after a receipt shows that another payment has the EndToEndId.
// That is final, so no two runs can settle it under different IDs.

// getPreferredID returns the EndToEndId. A payment with neither that nor a UETR prefers its TxId, which can equal a customer's reference.
func (i *identity) getPreferredID() string {
	if i.references[indexEndToEndID] == "" && i.references[indexUETR] == "" {
		return i.references[indexTransactionID]
	}
	return i.references[indexEndToEndID]
}

func (i *identity) hasTwoIDs() bool {
	preferredID := i.getPreferredID()
	return i.fallbackID != "" && checkID(preferredID) == nil && types.ValidateID(preferredID) == nil
}

// assignID returns the fallback ID if an earlier payment of the message has the same EndToEndId.
func (p *parser) assignID(i *identity) (string, error) {
	id, err := i.selectID()
	if !i.hasTwoIDs() {
		return id, err
	}
	if p.fallbackIDs[i.fallbackID] {
		return id, fmt.Errorf("duplicate UETR or TxId %.64q: each payment needs its own", i.fallbackID)
	}
	if p.fallbackIDs[i.fallbackID] = true; p.file.HasID(id) {
		id = i.fallbackID
	}
	return id, types.ValidateID(i.fallbackID)
}

// HasFallbackID reports whether SwitchID gives the transfer at index its fallback ID.
func (f *File) HasFallbackID(index int) bool {
	return f.Message != nil && f.identities[index].fallbackID != "" &&
		f.identities[index].fallbackID != f.Transfers[index].ID
}

// GetPrerequisiteID returns the ID that needs a receipt before the transfer at index is sent, or "".
func (f *File) GetPrerequisiteID(index int) string {
	if f.Message == nil || f.HasFallbackID(index) || !f.identities[index].hasTwoIDs() || f.identities[index].isFallbackIDFinal {
		return ""
	}
	return f.identities[index].getPreferredID()
}

// SetPrerequisiteReceipt records the receipt of GetPrerequisiteID, or nil if it has none.
// No payment with that EndToEndId has settled under its fallback ID below the receipt's height.
func (f *File) SetPrerequisiteReceipt(index int, receipt *types.Receipt) {
	if f.identities[index].prerequisiteHeight = math.MaxUint64; receipt != nil {
		f.identities[index].prerequisiteHeight = receipt.Height
	}
}

// SwitchID gives the transfer at index the other one of its EndToEndId and its fallback ID.
func (f *File) SwitchID(index int) {
	id := f.GetPrerequisiteID(index)
	if id == "" {
		id = f.identities[index].fallbackID
	}
	if previousID := f.Transfers[index].ID; f.rowNumberByID[previousID] == f.RowNumbers[index] {
		delete(f.rowNumberByID, previousID)
	}
	f.Transfers[index].ID, f.rowNumberByID[id] = id, f.RowNumbers[index]
}

// CheckSingleTransaction fails if the transfers cannot all be sent at once.
func (f *File) CheckSingleTransaction() error {
	for index := range f.Transfers {
		if id := f.GetPrerequisiteID(index); id != "" {
			return fmt.Errorf("several payments have the EndToEndId %q, which only 'marrow pay' can settle", id)
		}
	}
	return nil
}
