package main

import (
	"encoding/json"
	"maps"
	"slices"
	"testing"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

// fixture is a chain of the real ledger. Block 1 pays "first" with the secondary ID "uetr", and block 2 repeats that.
type fixture struct {
	chain  *testchain.Chain
	blocks []*types.Block
	first  *signedTransaction
}

func resetModel(network *testnet.Network) {
	*slot = network.Genesis.SlotDuration()
	initializeModel(must(json.Marshal(network.Genesis)))
	clear(violations)
	clear(hubPayments)
	clear(hubReturns)
	gatewayKeys.Clear()
}

// requireViolation requires that no rule is violated if expectedRule is empty.
func requireViolation(t *testing.T, expectedRule string) {
	t.Helper()
	rules := slices.Sorted(maps.Keys(violations))
	if (expectedRule == "" && len(rules) > 0) || (expectedRule != "" && !slices.Contains(rules, expectedRule)) {
		t.Errorf("violated rules are %q, expected %q", rules, expectedRule)
	}
}

func newFixture() *fixture {
	network := testnet.New(testnet.Config{})
	f := &fixture{chain: testchain.New(network)}
	resetModel(network)
	for _, id := range []string{"first", "second"} {
		transfer := types.Transfer{
			ID:           id,
			From:         testnet.NewAccount(0, 0),
			To:           testnet.NewAccount(1, 0),
			Amount:       5,
			SecondaryIDs: types.SecondaryIDs{"uetr"},
		}
		encoded := network.SignTransfers(0, f.chain.NextSlot(), transfer)
		transaction := must(types.DecodeTransaction(encoded))
		sentSignatures.Store(transaction.Signature, true)
		if f.first == nil {
			f.first = &signedTransaction{Transaction: *transaction}
		}
		f.blocks = append(f.blocks, f.chain.AppendBlock(encoded).Block)
	}
	return f
}

func (f *fixture) replayBlocks() {
	for _, b := range f.blocks {
		replayBlock(b)
	}
}

func (f *fixture) answerLookup(id string, status types.Status, receipt *types.Receipt) {
	f.replayBlocks()
	if receipt != nil {
		receipt.Finality = nil
	}
	at := apitypes.AtBlock{Height: 2, BlockTime: blocks[2].time}
	checkLookup(
		&exchange{},
		f.first.Member,
		at.BlockTime,
		apitypes.Lookup{AtBlock: at, ID: id, Status: status, Receipt: receipt},
	)
}

func (f *fixture) answerBalance(received uint64) {
	f.replayBlocks()
	amounts := []string{formatAmount(genesis.Members[1].Balance + received)}
	checkBalances(
		&exchange{},
		apitypes.AtBlock{Height: 2, BlockTime: blocks[2].time},
		nil,
		[]types.Account{testnet.NewAccount(1, 0)},
		amounts,
	)
}

func (f *fixture) answerSubmission(outcome apitypes.Outcome) {
	f.replayBlocks()
	results := []apitypes.Result{{Outcomes: []apitypes.Outcome{outcome}}}
	checkSubmission(
		&exchange{},
		[]*signedTransaction{f.first},
		&apitypes.SubmitResponse{AtBlock: apitypes.AtBlock{Height: 2, BlockTime: blocks[2].time}, Results: results},
	)
}

func TestCheckerReportsOnlyWrongAnswers(t *testing.T) {
	cases := []struct {
		name, expectedRule string
		run                func(f *fixture)
	}{
		{"right balance", "", func(f *fixture) { f.answerBalance(5) }},
		{"right receipt", "", func(f *fixture) { f.answerLookup("first", "settled", f.chain.BuildReceipt(1, 0)) }},
		{
			"right receipt of a secondary ID",
			"",
			func(f *fixture) { f.answerLookup("uetr", "settled", f.chain.BuildReceipt(1, 1)) },
		},
		{"wrong balance", "balance", func(f *fixture) { f.answerBalance(10) }},
		{"settled ID is unknown", "lookup unknown", func(f *fixture) { f.answerLookup("uetr", "unknown", nil) }},
		{
			"receipt of another item",
			"receipt",
			func(f *fixture) { f.answerLookup("first", "settled", f.chain.BuildReceipt(2, 0)) },
		},
		{"settled transfer is called a duplicate", "submission duplicate_payment", func(f *fixture) {
			f.answerSubmission(apitypes.Outcome{ID: "first", Error: &apitypes.Problem{Code: "duplicate_payment"}})
		}},
		{"secondary ID is paid twice", "secondary ID", func(f *fixture) {
			f.blocks[1].Results.Outcomes = []types.Outcome{codeSettled, codeSecondaryUsed}
			f.replayBlocks()
		}},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			c.run(newFixture())
			requireViolation(t, c.expectedRule)
		})
	}
}
