package payment

import (
	"slices"

	"marlowe.example/marrow/internal/payment/identity"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/types"
)

// RelatedIDs are keyed by the ID of their payment.
type RelatedIDs map[string][]identity.RelatedID

// AddRelatedIDs adds related to those of the payment with id.
func (f *File) AddRelatedIDs(id string, related ...identity.RelatedID) {
	if len(related) == 0 {
		return
	} else if f.RelatedIDs == nil {
		f.RelatedIDs = RelatedIDs{}
	}
	f.RelatedIDs[id] = append(f.RelatedIDs[id], related...)
}

// addExportIDs gives transfer the IDs that recognize another export of payment. Two payments of one message are
// no exports of each other, so only the first uses such a digest, and a later one has it as a related ID.
func (c *messageConverter) addExportIDs(payment *iso20022.Payment, transfer *types.Transfer) {
	for _, digest := range identity.ListExportDigests(payment, transfer.Amount, c.ComparesContent) {
		switch {
		case slices.Contains(transfer.SecondaryIDs[:], digest): // Its remittance text is its InstrId.
		case c.isExportDigestUsed[digest]:
			c.file.AddRelatedIDs(transfer.ID, identity.RelatedID{ID: digest})
		default:
			transfer.SecondaryIDs[slices.Index(transfer.SecondaryIDs[:], "")] = digest
		}
		c.isExportDigestUsed[digest] = true
	}
	if c.ComparesContent {
		c.file.AddRelatedIDs(transfer.ID, identity.ListRelatedIDs(payment, transfer.Amount, transfer.ID)...)
	}
}
