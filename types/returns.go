package types

import (
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
)

const (
	returnMemoPrefix = "Return of "
	// returnDigestBytes keeps a return's ID within the 35 characters of an ISO 20022 reference.
	returnDigestBytes = 12
)

// NewReturn returns the transfer with which the payee of original pays it back.
// Its ID depends only on original's member and ID and on attemptNumber, which
// starts at 1. Use the next number only after a proven rejection of this one.
func NewReturn(original Transfer, attemptNumber int) Transfer {
	memo := returnMemoPrefix + original.From.Member + " " + original.ID
	return Transfer{ID: formatReturnIDPrefix(memo) + strconv.Itoa(attemptNumber), From: original.To, To: original.From, Amount: original.Amount, Memo: memo}
}

// ParseReturn returns the ID of the payment that t claims to return, if its ID and memo have the form of
// NewReturn's result. Anybody can send that form: compare t with NewReturn of the original before you trust it.
func (t *Transfer) ParseReturn() (originalID string, isReturn bool) {
	originalID, isReturn = strings.CutPrefix(t.Memo, returnMemoPrefix+t.To.Member+" ")
	return originalID, isReturn && strings.HasPrefix(t.ID, formatReturnIDPrefix(t.Memo))
}

func formatReturnIDPrefix(memo string) string {
	digest := sha256.Sum256([]byte(memo))
	return fmt.Sprintf("return-%x-", digest[:returnDigestBytes])
}
