package types_test

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func newSampleTransaction(network *testnet.Network) types.Transaction {
	return types.Transaction{Member: "member-0", Expiry: network.ComputeExpiry(0), Transfers: []types.Transfer{
		{ID: "invoice-1", From: testnet.NewAccount(0, 0), To: testnet.NewAccount(1, 3), Amount: 12_50, Memo: "Café"},
		{ID: "invoice-2", From: testnet.NewAccount(0, 1), To: testnet.NewAccount(1, 0), Amount: math.MaxUint64},
	}}
}

// listSampleOperations returns one operation of each kind.
func listSampleOperations(network *testnet.Network) []*types.Operation {
	key, addresses := network.DeriveKey("sample", 0).PublicKey(), []string{"node.example:7601"}
	return []*types.Operation{
		{ID: "1", Kind: types.OperationAdmitMember, Name: "acme", OwnerKey: key, PaymentKeys: []types.PublicKey{key}, AccountCount: 2},
		{ID: "2", Kind: types.OperationSetKeys, OwnerKey: key},
		{ID: "3", Kind: types.OperationOpenAccounts, AccountCount: 2},
		network.NewRegistration("4", 5),
		{ID: "keys", Kind: types.OperationChangeKeys, RemovedKeys: []types.PublicKey{{1}}, KeyLimits: []types.KeyLimit{
			{Key: key, Accounts: []types.AccountRange{{First: 1, Last: 2}}, MaxPerTransfer: 3, MaxPerDay: 4},
		}},
		{ID: "vote-key", Kind: types.OperationReplaceVoteKey, Node: 1, ValidatorKey: network.Signers[0].PublicKey(), TransportKey: key},
		{ID: "transport-key", Kind: types.OperationReplaceTransportKey, Node: 1, TransportKey: key},
		types.NewVersionSignal(1, 2, 3),
		{ID: "stake", Kind: types.OperationCreateProposal, Proposal: types.Proposal{Kind: types.ProposalApproveStake, Member: "acme", Value: 1}},
		{ID: "remove", Kind: types.OperationCreateProposal, Proposal: types.Proposal{Kind: types.ProposalRemoveValidator, Validators: []types.NodeID{0, 1}}},
		{ID: "suspend", Kind: types.OperationCreateProposal, Proposal: types.Proposal{Kind: types.ProposalSuspend, Member: "acme"}},
		{ID: "set", Kind: types.OperationCreateProposal, Proposal: types.Proposal{Kind: types.ProposalSetParameter, Parameter: "unbonding_blocks", Value: 1}},
		{ID: "replace", Kind: types.OperationCreateProposal, Proposal: types.Proposal{Kind: types.ProposalReplaceOwnerKey, Member: "acme", OwnerKey: key}},
		{ID: "approve", Kind: types.OperationApproveProposal, ProposalNumber: 1},
		types.NewActivation(1, 5),
		{ID: "6", Kind: types.OperationDeposit, Node: 1, FromNumber: 2, Amount: 3},
		{ID: "7", Kind: types.OperationWithdraw, Node: 1, Amount: 3},
		{ID: "8", Kind: types.OperationUpdateAddresses, Node: 1, Addresses: addresses},
		{ID: "9", Kind: types.OperationRegisterObserver, TransportKey: key, Addresses: addresses},
		{ID: "10", Kind: types.OperationRemoveObserver, Node: types.FirstObserverID},
	}
}

func listSampleTransactions(network *testnet.Network) []types.Transaction {
	transactions := []types.Transaction{newSampleTransaction(network), newSampleTransaction(network)}
	transactions[1].IsAtomic = true
	for _, operation := range listSampleOperations(network) {
		transactions = append(transactions, types.Transaction{Member: "member-0", Expiry: network.ComputeExpiry(0), Operation: operation})
	}
	for _, current := range transactions[:2] {
		legacy, referenced := current, current
		legacy.UsesLegacyFormat, referenced.Transfers = true, slices.Clone(current.Transfers)
		referenced.Transfers[0].SecondaryIDs, referenced.Transfers[1].SecondaryIDs = types.SecondaryIDs{"x", "y"}, types.SecondaryIDs{"x"}
		if current.IsAtomic {
			referenced.Transfers[0].Details = "encrypted"
		}
		transactions = append(transactions, legacy, referenced)
	}
	return transactions
}

func TestTransactionsRoundTripAndEveryByteIsSigned(t *testing.T) {
	network := testnet.New(testnet.Config{})
	for _, transaction := range listSampleTransactions(network) {
		encoded := testnet.Must(transaction.Sign(network.GenesisHash, network.MemberKeys[0]))
		if decoded, err := types.DecodeTransaction(encoded); err != nil || !reflect.DeepEqual(*decoded, transaction) {
			t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, transaction)
		}
		if raw, _, _ := types.ParseRawTransaction(encoded); !raw.VerifySignature(network.GenesisHash) || raw.VerifySignature(types.Hash{}) {
			t.Fatal("the signature is not valid on exactly its own network")
		}
		for offset := range encoded {
			if _, _, err := types.ParseRawTransaction(encoded[:offset]); err == nil {
				t.Fatalf("the first %d bytes parse as a transaction", offset)
			}
			encoded[offset] ^= 3
			if raw, _, err := types.ParseRawTransaction(encoded); err == nil && raw.VerifySignature(network.GenesisHash) {
				t.Fatalf("the byte at offset %d is not signed", offset)
			}
			encoded[offset] ^= 3
		}
	}
}

func TestInvalidTransactionsAreNotSigned(t *testing.T) {
	network := testnet.New(testnet.Config{})
	setOperation := func(operation types.Operation) func(*types.Transaction) {
		operation.ID = "a"
		return func(x *types.Transaction) { x.Transfers, x.Operation = nil, &operation }
	}
	for expected, edit := range map[string]func(*types.Transaction){
		"transfer count is 0":    func(x *types.Transaction) { x.Transfers = nil },
		"transfer count is 1025": func(x *types.Transaction) { x.Transfers = slices.Repeat(x.Transfers[:1], 1025) },
		"expiry":                 func(x *types.Transaction) { x.Expiry = time.Time{} },
		"ID has 65 bytes":        func(x *types.Transaction) { x.Transfers[0].ID = strings.Repeat("a", 65) },
		"control characters":     func(x *types.Transaction) { x.Transfers[0].ID = "a\n" },
		"characters is 141":      func(x *types.Transaction) { x.Transfers[0].Memo = strings.Repeat("é", 141) },
		"not valid UTF-8":        func(x *types.Transaction) { x.Transfers[0].Memo = "\xff" },
		"must be positive":       func(x *types.Transaction) { x.Transfers[0].Amount = 0 },
		"does not belong":        func(x *types.Transaction) { x.Transfers[0].From.Member = "acme" },
		"member name":            func(x *types.Transaction) { x.Transfers[0].To.Member = "Acme" },
		"cannot have transfers":  func(x *types.Transaction) { x.Operation = types.NewActivation(0, 0) },
		"secondary ID has 65":    func(x *types.Transaction) { x.Transfers[0].SecondaryIDs[1] = strings.Repeat("a", 65) },
		`"invoice-1" repeats`:    func(x *types.Transaction) { x.Transfers[0].SecondaryIDs[0] = "invoice-1" },
		`"x" repeats`:            func(x *types.Transaction) { x.Transfers[0].SecondaryIDs = types.SecondaryIDs{"x", "x"} },
		"protocol version 5":     func(x *types.Transaction) { x.Transfers[0].SecondaryIDs[0], x.UsesLegacyFormat = "x", true },
		"is unknown":             setOperation(types.Operation{Kind: "mint"}),
		"does not use":           setOperation(types.Operation{Kind: types.OperationWithdraw, FromNumber: 1}),
		"must start with":        setOperation(types.Operation{Kind: types.OperationActivate}),
		"is not host:port":       setOperation(types.Operation{Kind: types.OperationUpdateAddresses, Addresses: []string{"<b>:1"}}),
	} {
		transaction := newSampleTransaction(network)
		edit(&transaction)
		_, err := transaction.Sign(network.GenesisHash, network.MemberKeys[0])
		assertErrorContains(t, err, expected)
	}
}

func assertErrorContains(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected one that contains %q", err, expected)
	}
}

func TestRawTransfersDoNotAllocate(t *testing.T) {
	network := testnet.New(testnet.Config{})
	transaction := newSampleTransaction(network)
	transaction.Transfers[0].Memo = strings.Repeat("é", 80)
	transaction.Transfers[1].SecondaryIDs[0] = "x"
	encoded := network.SignTransaction(network.MemberKeys[0], transaction)
	if count := testing.AllocsPerRun(10, func() {
		raw, _, _ := types.ParseRawTransaction(encoded)
		for _, item := range raw.Items() {
			item.Digest()
			item.HashOutcome(types.MaxProtocolVersion().Rules(), types.OutcomeSettled)
		}
	}); count != 0 {
		t.Fatalf("parsing and hashing made %v allocations, expected 0", count)
	}
}

func FuzzTransactionEncodingIsCanonical(f *testing.F) {
	network := testnet.New(testnet.Config{})
	for _, transaction := range listSampleTransactions(network) {
		f.Add(network.SignTransaction(network.MemberKeys[0], transaction))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		itemCount := 0
		for range types.BatchItems(data) {
			itemCount++
		}
		transaction, err := types.DecodeTransaction(data)
		if err != nil {
			return
		}
		for _, transfer := range transaction.Transfers {
			itemCount -= len(transfer.SecondaryIDs.List())
		}
		if encoded, err := transaction.Encode(); err != nil || !bytes.Equal(encoded, data) || itemCount != max(1, len(transaction.Transfers)) {
			t.Fatalf("%x has %d items and encodes as %x with error %v", data, itemCount, encoded, err)
		}
	})
}
