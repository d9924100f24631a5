package table

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/types"
)

// maxClockSkew bounds how far the payer's clock is ahead of the block time.
const maxClockSkew = types.MaxTransactionLifetime

var (
	// ErrUnconfirmed reports a receipt with the content of a signed transfer that may be that of another payment.
	ErrUnconfirmed = errors.New("a transfer that does not show whether it is this payment, because an earlier release has " +
		"signed one of the two (run 'marrow pay' on its message)")

	errOtherContent = errors.New("other content")
	errOtherPayment = errors.New("a payment with another party, reference, requested date or remittance text")
)

// PaidDetails are the details of the transfer in a receipt.
type PaidDetails struct {
	// HasLabel shows that the tag covers identity.extraDigest. Release 3c61a0d signs the same tag with any, and no label.
	HasLabel bool
	// Ciphertext and Plaintext are empty if they are unreadable. Only a row of CSV or of a workbook needs them if HasLabel is set.
	Ciphertext types.Ciphertext
	Plaintext  []byte
	// PlaintextBytes is the length of the plaintext, which every key can read.
	PlaintextBytes int
}

// DependsOnDetails reports whether MatchReceipt needs the details of the transfer in receipt.
func (f *File) DependsOnDetails(index int, receipt *types.Receipt) bool {
	if receipt.Memo == f.Transfers[index].Memo {
		return f.isTagAmbiguous(index)
	}
	if f.Message == nil {
		return !f.isSigned && tagPattern.MatchString(receipt.Memo)
	}
	return receipt.Memo == f.identities[index].releasedTag
}

// isTagAmbiguous reports whether release 3c61a0d can have given the memo of the transfer at index to another payment.
func (f *File) isTagAmbiguous(index int) bool {
	transfer := &f.Transfers[index]
	if f.Message != nil {
		return f.identities[index].extraDigest == ""
	}
	return transfer.Details != "" && tagPattern.MatchString(transfer.Memo)
}

// hasUETROf reports whether the transfer with paidID and paidMemo shows the UETR of the payment at index, which is globally unique.
func (f *File) hasUETROf(index int, paidID, paidMemo string) bool {
	references := append(f.listImported(index, aliasReference), f.Transfers[index].ID)
	if f.Message != nil {
		references = f.identities[index].references[indexUETR : indexUETR+1]
	}
	_, paidReference := splitTag(paidMemo)
	return paidReference != "" && slices.ContainsFunc(references, func(reference string) bool {
		return iso20022.IsUETR(reference) && (reference == paidID || formatTag(reference) == paidReference)
	})
}

// MatchReceipt returns nil if receipt, whatever its ID, is for the very payment at index. Otherwise its error
// completes the sentence "the ID was used for". paidDetails may be zero unless DependsOnDetails is true.
func (f *File) MatchReceipt(index int, receipt *types.Receipt, paidDetails PaidDetails) error {
	transfer := &f.Transfers[index]
	paid, err := receipt.ParseTransfer(f.decimals)
	switch {
	case err != nil || paid.From != transfer.From || paid.To != transfer.To || paid.Amount != transfer.Amount:
		return errOtherContent
	case paid.Memo == transfer.Memo && !f.isTagAmbiguous(index):
		return nil
	case paid.Memo == transfer.Memo && f.Message == nil:
		return f.matchSignedDetails(index, receipt, paidDetails)
	case f.Message == nil && tagPattern.MatchString(paid.Memo):
		return f.matchRowToMessage(transfer, iso20022.SummarizeDetails(paidDetails.Plaintext))
	case f.Message == nil:
		return errOtherContent
	case paid.Memo == transfer.Memo && paidDetails.HasLabel:
		return nil
	case f.identities[index].hasTag(paid.Memo) && !paidDetails.HasLabel:
		return f.matchReleasedTag(index, receipt, paidDetails)
	}
	// A transfer without a tag comes from another format or an earlier release.
	switch i := &f.identities[index]; {
	case paid.Memo != i.remittance && paid.Memo != "":
		return errOtherPayment
	case receipt.BlockTime.Add(maxClockSkew).Before(i.requestedTime):
		return errors.New("a payment before the requested date")
	case paid.ID == i.references[indexUETR]: // A UETR is globally unique.
	case i.isPooled || (i.hasTwoIDs() && i.references[indexEndToEndID] != "") ||
		paid.ID != transfer.ID || paid.Memo != i.remittance || i.extraDigest != "":
		return f.checkStatedID(index, paid.ID)
	}
	return nil
}

// matchRowToMessage compares a row of CSV or of a workbook with a payment of a message, which is nil if it is unreadable.
func (f *File) matchRowToMessage(transfer *types.Transfer, paid *iso20022.Summary) error {
	if paid == nil {
		return errors.New("a payment of an ISO 20022 message, whose details --key cannot read " +
			"(run that message again to get its outcome, and remove the row if it is that payment)")
	}
	if strings.Join(paid.Texts, " ") != transfer.Memo {
		return errors.New("a payment of an ISO 20022 message with another remittance text")
	}
	// The row may have named any of the directory's identifiers of its account.
	if rowCount := f.directory.rowCounts[transfer.To]; rowCount > 0 {
		account, _ := f.directory.findAccount(cmp.Or(paid.Creditor.IBAN, paid.Creditor.AccountNumber))
		if rowCount > 1 || account != transfer.To {
			return errors.New("a payment of an ISO 20022 message, which may be for another customer of that account")
		}
	}
	return nil
}

// matchSignedDetails compares the signed transfer at index with the transfer in receipt, which has the same content.
func (f *File) matchSignedDetails(index int, receipt *types.Receipt, paidDetails PaidDetails) error {
	ciphertext := f.Transfers[index].Details
	mayBeSameMessage := f.hasUETROf(index, receipt.ID, receipt.Memo) && details.CountPlaintextBytes(ciphertext) == paidDetails.PlaintextBytes
	if ciphertext == paidDetails.Ciphertext || (paidDetails.HasLabel && readExport(ciphertext) != nil) || mayBeSameMessage {
		return nil
	}
	return ErrUnconfirmed
}

// matchReleasedTag compares the payment at index with a transfer whose tag covers no extraDigest.
func (f *File) matchReleasedTag(index int, receipt *types.Receipt, paidDetails PaidDetails) error {
	switch i := &f.identities[index]; {
	// The details have the MsgId too, but no purpose or tax data.
	case !i.exceedsDetails && bytes.Equal(paidDetails.Plaintext, i.details):
		return nil
	case i.differsFromDetails(paidDetails.Plaintext):
		return errOtherPayment
	// A key that cannot read the details can compare only their length.
	case paidDetails.Plaintext == nil && paidDetails.PlaintextBytes == len(i.details) &&
		i.extraDigest == "" && f.hasUETROf(index, receipt.ID, receipt.Memo):
		return nil
	case f.idElement != "": // That release takes the IDs of one message from several elements.
		return nil
	}
	return f.checkStatedID(index, receipt.ID)
}

// differsFromDetails reports whether paidDetails are readable, and have another remittance text or creditor account.
func (i *identity) differsFromDetails(paidDetails []byte) bool {
	if bytes.Equal(paidDetails, i.details) {
		return false
	}
	paid := iso20022.SummarizeDetails(paidDetails)
	if paid == nil {
		return false
	}
	own := iso20022.SummarizeDetails(i.details)
	return !slices.Equal(paid.Texts, own.Texts) || paid.Creditor.AccountNumber != own.Creditor.AccountNumber
}

// checkStatedID fails unless the user has stated that the transfer with paidID is the payment at index.
func (f *File) checkStatedID(index int, paidID string) error {
	i := &f.identities[index]
	elementIndex := slices.Index(i.references[:], paidID)
	if elementIndex < 0 {
		elementIndex = indexTransactionID // The ID is that of formatLocalID.
	}
	if f.isStatedID(index, paidID) || f.idElement == IDElements[elementIndex] {
		return nil
	}
	return fmt.Errorf("a transfer that does not show whether it is this payment (pass --id-element %s if an earlier "+
		"release or another file has paid this very payment, and otherwise change that reference)", IDElements[elementIndex])
}

// isStatedID reports whether id is the value of Options.IDElement in the payment at index.
func (f *File) isStatedID(index int, id string) bool {
	return f.idElement != "" && f.identities[index].references[slices.Index(IDElements, f.idElement)] == id
}

// hasTag reports whether a release gives the payment memo as its tag.
func (i *identity) hasTag(memo string) bool { return memo == i.tag || memo == i.releasedTag }
