// Package legacy finds the payments that releases before protocol version 5 have made under other IDs and memos.
// It is frozen: version 5 refuses their transactions, so that set cannot grow. It performs no I/O.
// It can be deleted only with the last network that has, or inherits, a block of an earlier version.
package legacy

import (
	"fmt"
	"slices"
	"time"

	"marlowe.example/marrow/internal/payment/identity"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/types"
)

const (
	// maxResendDelay bounds how much later a sender dates a payment that it exports again. It is less than any month.
	maxResendDelay = 27 * 24 * time.Hour
	// maxClockSkew bounds how far the sender's clock is ahead of the block time.
	maxClockSkew = types.MaxTransactionLifetime
)

// Use is the use of an ID. Receipt is nil if its block is pruned or on a predecessor network.
type Use struct {
	ID      string
	Receipt *types.Receipt
}

func (u Use) describeUse() string {
	if u.Receipt == nil {
		return fmt.Sprintf("%q, which is used in a pruned block or on a predecessor network", u.ID)
	}
	return fmt.Sprintf("%q, which was %s at height %d", u.ID, u.Receipt.Status, u.Receipt.Height)
}

// Payment has what an earlier release derives the ID of a transfer from. It is zero for a row of a table.
type Payment struct {
	// References have no placeholders.
	References iso20022.References `json:"references,omitzero"`
	// CreationTime and RequestedTime are zero if the message omits them.
	CreationTime  time.Time `json:"creation_time,omitzero"`
	RequestedTime time.Time `json:"requested_time,omitzero"`

	hasCreationOffset bool
	// isConfirmedNew limits the check to the IDs of ListIDs.
	isConfirmedNew bool
}

// NewPayment returns the Payment of a message's payment.
func NewPayment(payment *iso20022.Payment) *Payment {
	return &Payment{
		References: payment.RemovePlaceholders(), CreationTime: payment.CreationTime, RequestedTime: payment.NotBefore,
		hasCreationOffset: payment.HasCreationOffset,
	}
}

// ConfirmNewSince returns what remains to be checked, or nil, if no earlier release has paid a message that was created
// at or after activationTime. A time without an offset proves that only if it follows activationTime in every zone.
func (p *Payment) ConfirmNewSince(activationTime time.Time) *Payment {
	const maxZoneOffset = 14 * time.Hour
	_, offsetSeconds := p.CreationTime.Zone()
	earliestTime := p.CreationTime.Add(time.Duration(offsetSeconds)*time.Second - maxZoneOffset)
	if p.CreationTime.Before(activationTime) {
		return p
	} else if p.hasCreationOffset || !earliestTime.Before(activationTime) {
		return nil
	}
	confirmed := *p
	confirmed.isConfirmedNew = true
	return &confirmed
}

// NewRow returns the Payment of a table's row with the stable id, or nil if no other ID can have become that.
func NewRow(id string) *Payment {
	if identity.FormatCanonicalID(id) == "" {
		return nil
	}
	return new(Payment)
}

// IsRow reports whether p belongs to a table.
func (p *Payment) IsRow() bool { return p.References == iso20022.References{} }

// ComputeResendStart returns the time before which a transfer is not this payment. It is zero if any can be.
func (p *Payment) ComputeResendStart() time.Time {
	times := slices.DeleteFunc([]time.Time{p.CreationTime, p.RequestedTime}, time.Time.IsZero)
	if len(times) == 0 {
		return time.Time{}
	}
	return slices.MinFunc(times, time.Time.Compare).Add(-maxResendDelay)
}

// ListIDs returns the IDs under which a release may have paid transfer before activationTime.
func (p *Payment) ListIDs(transfer *types.Transfer, activationTime time.Time) []string {
	if p.IsRow() {
		return append(listIntegerForms(transfer.ID), listAmountForms(transfer.ID)...)
	}
	if p.ComputeResendStart().After(activationTime) {
		return nil
	}
	r := p.References
	ids := []string{r.UETR, r.TransactionID, r.EndToEndID, r.InstructionID, identity.FormatLocalID(r)}
	if r.TransactionID != "" && r.EndToEndID == "" && r.UETR == "" {
		ids = append(ids, r.TransactionID+identity.FormatShortHash(""))
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id string) bool { return types.ValidateID(id) != nil })
}

// HasSameContent reports whether receipt has the accounts, amount and tag of transfer, and does not precede its
// message. It confirms the payment only if its details have a fingerprint, because earlier tags cover less.
func (p *Payment) HasSameContent(transfer *types.Transfer, receipt *types.Receipt, decimals uint8) bool {
	tag, _ := identity.ParseMemo(transfer.Memo)
	return tag != "" && receipt != nil && receipt.Memo == tag && receipt.From == transfer.From &&
		receipt.To == transfer.To && receipt.Amount == types.FormatAmount(transfer.Amount, decimals) &&
		!receipt.BlockTime.Add(maxClockSkew).Before(p.CreationTime)
}

// CheckUse fails if use, which is that of a result of ListIDs, may be the payment of transfer.
func (p *Payment) CheckUse(transfer *types.Transfer, use Use, decimals uint8) error {
	if use.Receipt != nil && !p.mayBeSamePayment(transfer, use.Receipt, decimals) {
		return nil
	}
	if p.IsRow() {
		return fmt.Errorf("id %q may be a spreadsheet's form of %s", transfer.ID, use.describeUse())
	}
	return fmt.Errorf("id %q may be the payment that an earlier release has sent as %s", transfer.ID, use.describeUse())
}

func (p *Payment) mayBeSamePayment(transfer *types.Transfer, receipt *types.Receipt, decimals uint8) bool {
	_, messageHash := identity.ParseMemo(receipt.Memo)
	isOfVersion5 := messageHash != ""
	if isOfVersion5 || receipt.Amount != types.FormatAmount(transfer.Amount, decimals) {
		return false
	}
	if p.IsRow() {
		return (receipt.Status == types.StatusSettled || receipt.Status.IsOpen()) && receipt.To == transfer.To
	}
	// Customers reuse an EndToEndId, and an InstrId is unique only within its message.
	isReusable := receipt.ID != p.References.TransactionID &&
		(receipt.ID == p.References.EndToEndID || receipt.ID == p.References.InstructionID)
	return !isReusable || !receipt.BlockTime.Before(p.ComputeResendStart())
}

// getDayStart returns the start of the day that the content digest covers, or zero if the message has no time.
func (p *Payment) getDayStart() time.Time {
	if !p.RequestedTime.IsZero() || p.CreationTime.IsZero() {
		return p.RequestedTime
	}
	year, month, day := p.CreationTime.Date()
	return time.Date(year, month, day, 0, 0, 0, 0, p.CreationTime.Location())
}

// mayHaveOtherID reports whether an earlier release may have paid another export of p under that export's UETR.
// Each export that keeps its EndToEndId has that ID, unless another payment had used it.
func (p *Payment) mayHaveOtherID(uses []Use) bool {
	return !p.isConfirmedNew && (p.References.EndToEndID == "" ||
		slices.ContainsFunc(uses, func(use Use) bool { return use.ID == p.References.EndToEndID }))
}

// CheckAge fails if an earlier release may have paid another export of transfer before activationTime, under an ID
// that ListIDs cannot know. That is so for an earlier message, and for a new export of a payment of an earlier date.
func (p *Payment) CheckAge(transfer *types.Transfer, activationTime time.Time, uses []Use) error {
	dayStart := p.getDayStart()
	isDatedEarlier := !dayStart.IsZero() && dayStart.Before(activationTime) &&
		p.CreationTime.Before(activationTime.Add(maxResendDelay))
	if (p.CreationTime.IsZero() || !p.CreationTime.Before(activationTime)) && (!p.mayHaveOtherID(uses) || !isDatedEarlier) {
		return nil
	}
	return fmt.Errorf("id %q predates the upgrade to protocol version 5 at %s, so an earlier release may have paid "+
		"another export of it", transfer.ID, activationTime.UTC().Format(time.RFC3339))
}
