package ledger_test

import (
	"testing"

	"marlowe.example/marrow/internal/format/stateproof"
	"marlowe.example/marrow/types"
)

// A node of protocol version 4 knows no reserved amounts, and so omits the stripe of their page.
func TestOnlyABalanceProofOfVersion4MayOmitTheReservedAmounts(t *testing.T) {
	const reservedStripe = stateproof.FirstReservedIndex / stateproof.ValuesPerPage % stateproof.StripeCount
	for version, expected := range map[types.ProtocolVersion]bool{4: true, 5: false} {
		// Each stripe has a page of balances.
		chain := newVersionChain(version, stateproof.StripeCount*stateproof.ValuesPerPage)
		chain.AppendBlock()
		selector := types.SelectAccount(types.Account{Member: types.TreasuryMember})
		proof := chain.Ledger.GetBalanceProof(selector)
		proof.Stripes[reservedStripe] = nil
		if _, err := proof.Verify(chain.Tip.Header.ParentStateRoot, selector); (err == nil) != expected {
			t.Errorf("version %d: error is %v, expected acceptance to be %t", version, err, expected)
		}
	}
}
