package payfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"marlowe.example/marrow/internal/cli/iso20022"
	"marlowe.example/marrow/types"
)

// maxClockSkew bounds how far the payer's clock is ahead of the block time.
const maxClockSkew = types.MaxTransactionLifetime

// releasedTagVersion is the protocol version of the blocks that release 3c61a0d builds.
const releasedTagVersion types.ProtocolVersion = 3

var (
	errOtherContent = errors.New("other content")
	errOtherPayment = errors.New("a payment with another party, reference, requested date or remittance text")
)

// DependsOnDetails reports whether MatchReceipt needs the details of the transfer in receipt.
func (f *File) DependsOnDetails(index int, receipt *types.Receipt) bool {
	if receipt.Memo == f.Transfers[index].Memo {
		// A transfer of release 3c61a0d has this tag with any extraDigest.
		return f.Message != nil && f.identities[index].extraDigest == "" && receipt.Finality.ProvenHeader().Version <= releasedTagVersion
	}
	if f.Message == nil {
		return tagPattern.MatchString(receipt.Memo)
	}
	return f.identities[index].extraDigest != "" && receipt.Memo == f.identities[index].releasedTag
}

// MatchReceipt returns nil if receipt, whatever its ID, is for the very payment at index. Otherwise its error
// completes the sentence "the ID was used for". paidDetails are the plaintext details of its transfer, or nil.
func (f *File) MatchReceipt(index int, receipt *types.Receipt, paidDetails []byte) error {
	transfer := &f.Transfers[index]
	paid, err := receipt.ParseTransfer(f.decimals)
	switch {
	case err != nil || paid.From != transfer.From || paid.To != transfer.To || paid.Amount != transfer.Amount:
		return errOtherContent
	case paid.Memo == transfer.Memo && f.Message != nil && f.identities[index].differsFromDetails(paidDetails):
		return errOtherPayment
	case paid.Memo == transfer.Memo:
		return nil
	case f.Message == nil && tagPattern.MatchString(paid.Memo):
		return f.matchRowToMessage(transfer, iso20022.SummarizeDetails(paidDetails))
	case f.Message == nil:
		return errOtherContent
	case paid.Memo == f.identities[index].releasedTag:
		return f.matchReleasedTag(index, paid.ID, paidDetails)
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

// matchReleasedTag compares the payment at index with a transfer whose tag does not cover its extraDigest.
func (f *File) matchReleasedTag(index int, paidID string, paidDetails []byte) error {
	i := &f.identities[index]
	// The details have the MsgId too, but no purpose or tax data.
	if i.extraDigest == "" || (!i.exceedsDetails && bytes.Equal(paidDetails, i.details)) {
		return nil
	}
	if i.differsFromDetails(paidDetails) {
		return errOtherPayment
	}
	return f.checkStatedID(index, paidID)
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
