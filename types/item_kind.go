package types

import (
	"fmt"
	"slices"
)

// ItemKind selects the fields of an item. The values are part of the transaction and receipt formats.
type ItemKind uint8

// The kinds of items. Those from ItemHold on are the extended kinds, which need Rules.HasOpenPayments.
// Each has the fields of a transfer, followed by its Terms.
const (
	ItemTransfer  ItemKind = 1
	ItemOperation ItemKind = 3
	// ItemSecondaryID is a further ID of the payment before it, and moves no money.
	ItemSecondaryID ItemKind = 4
	// ItemHold reserves its amount until the payee accepts or rejects it, or its deadline passes.
	ItemHold ItemKind = 5
	// ItemQueued is a transfer that waits for funds until its deadline.
	ItemQueued ItemKind = 6
	// ItemAccept and ItemReject end a hold of which the signer is the payee.
	ItemAccept ItemKind = 7
	ItemReject ItemKind = 8
	// ItemCancel ends a queued payment of the signer.
	ItemCancel ItemKind = 9
	// ItemRecall asks the payee to return a payment of the signer, and ItemRecallRefusal declines that.
	ItemRecall        ItemKind = 10
	ItemRecallRefusal ItemKind = 11
	// itemLaterOutcome is the type of a LaterOutcome's leaf. No transaction has it.
	itemLaterOutcome ItemKind = 12
)

var itemKindNames = [...]string{
	ItemTransfer: "transfer", ItemOperation: "operation", ItemSecondaryID: "secondary_id",
	ItemHold: "hold", ItemQueued: "queued_transfer", ItemAccept: "accept", ItemReject: "reject", ItemCancel: "cancel",
	ItemRecall: "recall", ItemRecallRefusal: "recall_refusal",
}

// String returns the kind's stable name, such as "hold".
func (k ItemKind) String() string {
	if int(k) < len(itemKindNames) && itemKindNames[k] != "" {
		return itemKindNames[k]
	}
	return fmt.Sprintf("kind_%d", uint8(k))
}

// MarshalText implements encoding.TextMarshaler. The text of zero is empty.
func (k ItemKind) MarshalText() ([]byte, error) {
	if k == 0 {
		return nil, nil
	}
	return []byte(k.String()), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *ItemKind) UnmarshalText(text []byte) error {
	index := slices.Index(itemKindNames[:], string(text))
	if index < 0 {
		return fmt.Errorf("item kind %.32q is unknown", text)
	}
	*k = ItemKind(index)
	return nil
}

// IsExtended reports whether k is a kind from ItemHold through ItemRecallRefusal.
func (k ItemKind) IsExtended() bool { return k >= ItemHold && k <= ItemRecallRefusal }

// getExtendedKind returns k as Transfer.Kind has it.
func (k ItemKind) getExtendedKind() ItemKind {
	if k.IsExtended() {
		return k
	}
	return 0
}

// HasTransferFields reports whether an item of kind k has the layout of a transfer, and may have details.
func (k ItemKind) HasTransferFields() bool { return k == ItemTransfer || k.IsExtended() }

// IsPayment reports whether an item of kind k has an amount, and may have secondary IDs.
func (k ItemKind) IsPayment() bool { return k == ItemTransfer || k.HasDeadline() }

// HasDeadline reports whether an item of kind k can stay open, and get a LaterOutcome.
func (k ItemKind) HasDeadline() bool { return k == ItemHold || k == ItemQueued }

// IsResolution reports whether an item of kind k ends an open payment.
func (k ItemKind) IsResolution() bool { return k >= ItemAccept && k <= ItemCancel }

// IsMessage reports whether an item of kind k only informs its recipient.
func (k ItemKind) IsMessage() bool { return k == ItemRecall || k == ItemRecallRefusal }

// HasReasonCode reports whether the Terms of kind k are a ReasonCode.
func (k ItemKind) HasReasonCode() bool { return k == ItemReject || k.IsMessage() }

// MovesMoney reports whether an item of kind k with outcome has an entry of the kind EntryTransfer.
func (k ItemKind) MovesMoney(outcome Outcome) bool { return outcome == OutcomeSettled && k.IsPayment() }

// GetOpenOutcome returns the first outcome of an open payment of kind k.
func (k ItemKind) GetOpenOutcome() Outcome {
	if k == ItemHold {
		return OutcomeReserved
	}
	return OutcomeQueued
}
