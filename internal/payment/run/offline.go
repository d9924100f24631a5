package run

import (
	"marlowe.example/marrow/internal/payment"
	"marlowe.example/marrow/internal/payment/identity"
)

// PrepareOffline makes the checks of CheckPayments that need no node, for a file that is signed as one transaction.
// It removes the digests of confirmedIDs. Its result is the argument of payment.NewSignedFile.
func PrepareOffline(file *payment.File, confirmedIDs map[string]bool) (payment.LegacyPayments, error) {
	r := &Run{File: file}
	r.resetResults()
	legacyPayments := payment.LegacyPayments{}
	for index := range file.Transfers {
		transfer := &file.Transfers[index]
		for position, id := range transfer.SecondaryIDs {
			if confirmedIDs[transfer.ID] && identity.IsDigest(id) {
				transfer.SecondaryIDs[position] = ""
			}
		}
		if legacyPayment := file.GetLegacyPayment(index); legacyPayment != nil && !confirmedIDs[transfer.ID] {
			legacyPayments[transfer.ID] = legacyPayment
		}
	}
	if file.IsTable() {
		r.refuseUnstableIDs(file.ListIndexes())
	} else {
		r.refuseRepeatsWithinMessage()
	}
	return legacyPayments, r.collectCauses().Err()
}
