package types

import (
	"cmp"
	"fmt"
	"strconv"
)

// A resolution or a message is a Transfer without an amount, whose memo is the ID of the payment that it is about.
// The constructors derive its ID from the kind, the payer, that ID and attemptNumber, which starts at 1.
// Use the next number only after a proven rejection of this one, or for a further message.

// NewAccept returns the item with which payee settles the hold paymentID of payer.
func NewAccept(payee, payer, paymentID string, attemptNumber int) Transfer {
	return newAction(ItemAccept, Account{Member: payee}, Account{Member: payer}, paymentID, ReasonCode{}, attemptNumber)
}

// NewReject returns the item with which payee rejects the hold paymentID of payer.
func NewReject(payee, payer, paymentID string, reason ReasonCode, attemptNumber int) Transfer {
	return newAction(ItemReject, Account{Member: payee}, Account{Member: payer}, paymentID, reason, attemptNumber)
}

// NewCancel returns the item with which payer removes its payment paymentID from the queue.
func NewCancel(payer, paymentID string, attemptNumber int) Transfer {
	return newAction(ItemCancel, Account{Member: payer}, Account{Member: payer}, paymentID, ReasonCode{}, attemptNumber)
}

// NewRecall returns the message with which the payer of original asks for its return.
func NewRecall(original Transfer, reason ReasonCode, attemptNumber int) Transfer {
	return newAction(ItemRecall, original.From, original.To, original.ID, reason, attemptNumber)
}

// NewRecallRefusal returns the message with which the payee of original declines its return.
func NewRecallRefusal(original Transfer, reason ReasonCode, attemptNumber int) Transfer {
	return newAction(ItemRecallRefusal, original.To, original.From, original.ID, reason, attemptNumber)
}

func newAction(kind ItemKind, from, to Account, paymentID string, reason ReasonCode, attemptNumber int) Transfer {
	action := Transfer{Kind: kind, From: from, To: to, Memo: paymentID, Terms: Terms{ReasonCode: reason}}
	payer, _ := action.GetSubject()
	action.ID = string(kind.AppendDerivedID(make([]byte, 0, MaxIDBytes), []byte(payer), []byte(paymentID), attemptNumber))
	return action
}

// AppendDerivedID appends the ID that the constructors give a resolution or a message of kind k.
func (k ItemKind) AppendDerivedID(output, payer, paymentID []byte, attemptNumber int) []byte {
	subject := append(append(append(make([]byte, 0, MaxMemberNameBytes+1+MaxIDBytes), payer...), ' '), paymentID...)
	return strconv.AppendInt(appendDerivedIDPrefix(output, k.getIDLabel(), subject), int64(attemptNumber), 10)
}

// MeasureFirstDerivedID returns the size in bytes of what AppendDerivedID appends for attemptNumber 1.
func (k ItemKind) MeasureFirstDerivedID() int {
	return len(k.getIDLabel()) + len("--1") + 2*derivedIDDigestBytes
}

func (k ItemKind) getIDLabel() string {
	if k == ItemRecallRefusal {
		return "refuse"
	}
	return k.String()
}

// GetSubject returns the payer and the ID of the payment that a resolution or a message is about.
func (t *Transfer) GetSubject() (payer, paymentID string) {
	if t.Kind == ItemRecall {
		return t.From.Member, t.Memo
	}
	return t.To.Member, t.Memo
}

// validateFields checks the transfer's fields of an item of kind, other than its ID.
func validateFields[T text](kind ItemKind, fromNumber uint32, toMember T, toNumber uint32, amount uint64, memo T) error {
	switch {
	case kind.IsPayment():
		return validatePayment(toMember, amount, memo)
	case amount != 0:
		return fmt.Errorf("amount is %d, expected 0 for the kind %v", amount, kind)
	case kind.IsResolution() && (fromNumber != 0 || toNumber != 0):
		return fmt.Errorf("account numbers are %d and %d, expected 0 for the kind %v", fromNumber, toNumber, kind)
	}
	if err := cmp.Or(ValidateMemberName(toMember), ValidateID(memo)); err != nil {
		return fmt.Errorf("the payment of the %v: %w", kind, err)
	}
	return nil
}
