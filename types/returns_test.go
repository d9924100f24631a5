package types

import (
	"strings"
	"testing"
)

func TestReturnMemoKeepsItsClaimWithinTheLimit(t *testing.T) {
	for _, payer := range []string{"of", strings.Repeat("m", MaxMemberNameBytes)} {
		for _, originalID := range []string{"of of x", "#a (B) of c", strings.Repeat("i", MaxIDBytes)} {
			for _, name := range []string{"", "of", "AC04", "a b", "~", "é", strings.Repeat("n", 24), strings.Repeat("n", 25)} {
				for _, reason := range []ReasonCode{{}, {'A', 'C', '0', '4'}} {
					expected := ReturnClaim{OriginalID: originalID, Name: FormatReturnName(name), Reason: reason}
					transfer := NewReturn(Transfer{ID: originalID, From: Account{Member: payer}}, 1)
					transfer.Memo = expected.FormatMemo(payer)
					if actual, _ := transfer.ParseReturnClaim(); actual != expected || ValidateMemo(transfer.Memo) != nil {
						t.Errorf("memo %q is invalid or has the claim %+v, expected %+v", transfer.Memo, actual, expected)
					}
				}
			}
		}
	}
}
