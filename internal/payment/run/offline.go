package run

import (
	"marlowe.example/marrow/internal/payment"
	"marlowe.example/marrow/internal/payment/identity"
	"marlowe.example/marrow/types"
)

// PrepareOffline makes the checks of CheckPayments that need no node, for a file that is signed as one transaction.
// It removes the derived secondary IDs of confirmedIDs, and turns those beyond the limit of version into related IDs.
// Its result is the argument of payment.NewSignedFile.
func PrepareOffline(file *payment.File, confirmedIDs map[string]bool, version types.ProtocolVersion) (payment.LegacyPayments, error) {
	r := &Run{Config: Config{ConfirmedIDs: confirmedIDs}, File: file}
	r.resetResults()
	legacyPayments := payment.LegacyPayments{}
	for index := range file.Transfers {
		transfer := &file.Transfers[index]
		for _, id := range transfer.SecondaryIDs.List() {
			r.omitConfirmedID(index, id)
		}
		if confirmedIDs[transfer.ID] {
			delete(file.RelatedIDs, transfer.ID)
		} else if legacyPayment := file.GetLegacyPayment(index); legacyPayment != nil {
			legacyPayments[transfer.ID] = legacyPayment
		}
		var removedIDs []string
		transfer.SecondaryIDs, removedIDs = transfer.SecondaryIDs.Truncate(version.GetSecondaryIDLimit())
		for _, id := range removedIDs {
			file.AddRelatedIDs(transfer.ID, identity.RelatedID{ID: id})
		}
	}
	if file.IsTable() {
		r.refuseUnstableIDs(file.ListIndexes(), true)
	}
	r.refuseRepeatsWithinFile()
	return legacyPayments, r.collectCauses().Err()
}
