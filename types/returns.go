package types

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

const (
	// derivedIDDigestBytes keeps a derived ID within the 35 characters of an ISO 20022 reference.
	derivedIDDigestBytes = 12
	// returnNameDigestBytes keeps a hashed name within the 24 characters that the longest memo leaves.
	returnNameDigestBytes = 11
)

var (
	returnNamePattern = regexp.MustCompile(`^[!-}]{1,24}$`)
	returnMemoPattern = regexp.MustCompile(`(?s)^Return(?: #([!-~]{1,24}))?(?: ([A-Z0-9]{1,4}))? of (\S+) (.+)$`)
)

// ReturnClaim is what the memo of a return states.
type ReturnClaim struct {
	// OriginalID is the ID of the returned payment, which belongs to the return's payee.
	OriginalID string
	// Name is empty, or a result of FormatReturnName. It distinguishes the partial returns of one payment.
	Name string
	// Reason may be zero.
	Reason ReasonCode
}

// FormatReturnName returns name, or "~" and its digest unless it has at most 24 visible ASCII characters other than "~".
func FormatReturnName(name string) string {
	if name == "" || returnNamePattern.MatchString(name) {
		return name
	}
	digest := sha256.Sum256([]byte(name))
	return fmt.Sprintf("~%x", digest[:returnNameDigestBytes])
}

// FormatMemo returns the memo of a return to the member payer.
func (c ReturnClaim) FormatMemo(payer string) string {
	memo := "Return"
	if c.Name != "" {
		memo += " #" + c.Name
	}
	if c.Reason != (ReasonCode{}) {
		memo += " " + c.Reason.String()
	}
	return memo + " of " + payer + " " + c.OriginalID
}

// NewReturn returns the transfer with which the payee of original pays all of it back. A partial return has another
// amount and memo. The ID depends only on original's member and ID and on attemptNumber, which starts at 1. Use the
// next number only with the receipts of all earlier ones, and only for the amount that they leave.
func NewReturn(original Transfer, attemptNumber int) Transfer {
	payer := original.From.Member
	return Transfer{
		ID: formatReturnIDPrefix(payer, original.ID) + strconv.Itoa(attemptNumber), From: original.To, To: original.From,
		Amount: original.Amount, Memo: ReturnClaim{OriginalID: original.ID}.FormatMemo(payer),
	}
}

// ParseReturnClaim succeeds if the ID and the memo of t have the form of a return. Anybody can send that form:
// compare t with the original and its earlier returns before you trust it.
func (t *Transfer) ParseReturnClaim() (claim ReturnClaim, isReturn bool) {
	if !strings.HasPrefix(t.ID, "return-") {
		return claim, false
	}
	match := returnMemoPattern.FindStringSubmatch(t.Memo)
	if match == nil || match[3] != t.To.Member || !strings.HasPrefix(t.ID, formatReturnIDPrefix(match[3], match[4])) {
		return claim, false
	}
	claim = ReturnClaim{OriginalID: match[4], Name: match[1]}
	copy(claim.Reason[:], match[2])
	return claim, true
}

// ParseReturn returns the OriginalID of ParseReturnClaim.
func (t *Transfer) ParseReturn() (originalID string, isReturn bool) {
	claim, isReturn := t.ParseReturnClaim()
	return claim.OriginalID, isReturn
}

func formatReturnIDPrefix(payer, originalID string) string {
	return string(appendDerivedIDPrefix(nil, "return", []byte(ReturnClaim{OriginalID: originalID}.FormatMemo(payer))))
}

func appendDerivedIDPrefix(output []byte, label string, subject []byte) []byte {
	digest := sha256.Sum256(subject)
	return append(hex.AppendEncode(append(append(output, label...), '-'), digest[:derivedIDDigestBytes]), '-')
}
