package iso20022

import (
	"strings"
	"testing"

	"marlowe.example/marrow/types"
)

func TestAmountsBeyondTheSchemaAreRefused(t *testing.T) {
	for value, isValid := range map[string]bool{"1.12345000": true, "1.123456": false, "999999999999999999": true, "99999999999999999.99": false} {
		if _, err := newAmount("EUR", value); (err == nil) != isValid {
			t.Errorf("%s: error is %v, expected validity %v", value, err, isValid)
		}
	}
}

func TestLongAccountIsSplit(t *testing.T) {
	member := strings.Repeat("a", types.MaxMemberNameBytes)
	if actual := newCashAccount(types.Account{Member: member, Number: 17}); actual != (cashAccount{ID: "17", Issuer: member}) {
		t.Errorf("account is %+v, expected the number and the member apart", actual)
	}
}

func TestUnfinishedPaymentsAreNeverRejected(t *testing.T) {
	for _, status := range []types.Status{types.StatusExpired, types.StatusPending, types.StatusUnknown} {
		if actual := getGroupStatusCode([]Result{{Status: status}, {Status: types.StatusRejected}}); actual != statusPending {
			t.Errorf("%s: group status is %s, expected %s", status, actual, statusPending)
		}
	}
}
