package types

import (
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
)

const (
	returnMemoPrefix = "Return "
	// derivedIDDigestBytes keeps a derived ID within the 35 characters of an ISO 20022 reference.
	derivedIDDigestBytes = 12
)

// NewReturn returns the transfer with which the payee of original pays it back.
// Its ID depends only on original's member and ID and on attemptNumber, which
// starts at 1. Use the next number only after a proven outcome of this one.
func NewReturn(original Transfer, attemptNumber int) Transfer {
	return NewPartialReturn(original, attemptNumber, original.Amount, ReasonCode{})
}

// NewPartialReturn is NewReturn for amount, with reason in the memo unless it is zero. Neither changes the ID,
// so of two concurrent returns with one attemptNumber only one can settle.
func NewPartialReturn(original Transfer, attemptNumber int, amount uint64, reason ReasonCode) Transfer {
	return Transfer{
		ID:   formatReturnIDPrefix(original.From.Member, original.ID) + strconv.Itoa(attemptNumber),
		From: original.To, To: original.From, Amount: amount, Memo: formatReturnMemo(original.From.Member, original.ID, reason),
	}
}

// ParseReturn returns the ID of the payment that t claims to return, if its ID and memo have the form of
// NewPartialReturn's result. Anybody can send that form: compare t with the original before you trust it.
func (t *Transfer) ParseReturn() (originalID string, isReturn bool) {
	originalID, isReturn = strings.CutPrefix(t.Memo, formatReturnMemo(t.To.Member, "", t.ParseReturnReason()))
	return originalID, isReturn && strings.HasPrefix(t.ID, formatReturnIDPrefix(t.To.Member, originalID))
}

// ParseReturnReason returns the reason of a transfer that ParseReturn accepts, or zero if it has none.
func (t *Transfer) ParseReturnReason() ReasonCode {
	word, _, _ := strings.Cut(strings.TrimPrefix(t.Memo, returnMemoPrefix), " ")
	// A memo without a reason has "of" here, which is no code.
	reason, _ := ParseReasonCode(word)
	return reason
}

func formatReturnMemo(payer, originalID string, reason ReasonCode) string {
	return returnMemoPrefix + strings.TrimSpace(reason.String()+" of") + " " + payer + " " + originalID
}

func formatReturnIDPrefix(payer, originalID string) string {
	return formatDerivedIDPrefix("return", formatReturnMemo(payer, originalID, ReasonCode{}))
}

func formatDerivedIDPrefix(label, subject string) string {
	digest := sha256.Sum256([]byte(subject))
	return fmt.Sprintf("%s-%x-", label, digest[:derivedIDDigestBytes])
}
