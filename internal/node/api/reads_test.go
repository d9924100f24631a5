package api_test

import (
	"encoding/json"
	"errors"
	"net/url"
	"regexp"
	"slices"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/replica/slashing/enforcer"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

func TestOutcomeHasSelfContainedReceipt(t *testing.T) {
	network, node := startNode(t, apitest.Options{})
	const id = "../a b/é,?&#+%"
	network.FinalizeBlockAfter(0, []types.Evidence{network.SignDoubleVote(9, 3)})
	finalizeTransfers(network, apitest.NewTransfer(id, 5))
	path := "/v1/members/" + testnet.FormatMemberName(0) + "/outcome?id=" + url.QueryEscape(id)
	lookup := decodeResponse[map[string]json.RawMessage](t, serveRequest(node, "GET", path, ""))
	document := testnet.Must(verify.NewWithScheme(network.Genesis, network.Scheme).VerifyDocument(lookup["receipt"]))
	apitest.AssertEqual(t, "ID", document.Receipt.ID, id)
}

func TestBalancesAtOneHeight(t *testing.T) {
	network, node := startSerialNode(t, apitest.Options{})
	finalizeTransfers(network, apitest.NewTransfer("a", 150))
	finalizeTransfers(network, apitest.NewTransfer("b", 25))
	balance := testnet.Must(node.Client.GetBalance(t.Context(), testnet.NewAccount(1, 0)))
	apitest.AssertEqual(t, "balance", *balance, client.Balance{AtBlock: client.AtBlock{Height: 2, BlockTime: network.Now()}, Account: testnet.NewAccount(1, 0), Balance: "1000001.75", Reserved: "0.00", Available: "1000001.75", IsProven: true})

	// Three accounts, repeated, need two requests.
	const repeatCount = client.MaxAccountsPerRequest/3 + 1
	accounts := slices.Repeat([]types.Account{testnet.NewAccount(0, 0), testnet.NewAccount(0, 99), testnet.NewAccount(1, 0)}, repeatCount)
	balances := testnet.Must(node.Client.GetBalances(t.Context(), client.BalancesRequest{Accounts: accounts, Height: new(uint64(1))}))
	if balances.Height != 1 || !slices.Equal(balances.Balances, slices.Repeat([]string{"999998.50", "", "1000001.50"}, repeatCount)) {
		t.Fatalf("balances at height %d start with %q", balances.Height, balances.Balances[:6])
	}
}

func TestBlocksAndEntriesArePagedWithoutGaps(t *testing.T) {
	network, node := startNode(t, apitest.Options{})
	c, ctx := node.Client, t.Context()
	for _, prefix := range []string{"a", "b", "c"} {
		finalizeTransfers(network, apitest.NewTransfers(prefix, 3)...)
	}
	collectIDs := func(list func(client.EntryQuery) (*client.EntryList, error)) (ids string) {
		for query := (client.EntryQuery{Cursor: "1:0", Limit: 2}); query.Cursor != ""; {
			page := testnet.Must(list(query))
			for _, entry := range page.Entries {
				ids += entry.ID + " "
			}
			query.Cursor = page.NextCursor
		}
		return ids
	}
	apitest.AssertEqual(t, "entries", collectIDs(func(query client.EntryQuery) (*client.EntryList, error) { return c.ListEntries(ctx, query) }), "a-1 a-2 b-0 b-1 b-2 c-0 c-1 c-2 ")
	apitest.AssertEqual(t, "entries of block 2", collectIDs(func(query client.EntryQuery) (*client.EntryList, error) { return c.ListBlockEntries(ctx, 2, query) }), "b-0 b-1 b-2 ")
	apitest.AssertEqual(t, "entries of block 0", testnet.Must(c.ListBlockEntries(ctx, 0, client.EntryQuery{})).Entries, []client.Entry{})

	first := testnet.Must(c.ListBlocks(ctx, "", 3))
	last := testnet.Must(c.ListBlocks(ctx, first.NextCursor, 3))
	apitest.AssertEqual(t, "last page", []any{len(last.Blocks), last.Blocks[0].Hash, last.NextCursor}, []any{1, first.Blocks[2].Header.ParentHash, ""})
	apitest.AssertEqual(t, "block 0", testnet.Must(c.GetBlock(ctx, 0)).BlockSummary, last.Blocks[0])
	apitest.AssertEqual(t, "finalized hash", testnet.Must(c.GetStatus(ctx)).Finalized.Hash, first.Blocks[0].Hash)

	block, raw := testnet.Must(c.GetBlock(ctx, 2)), testnet.Must(c.GetRawBlock(ctx, 2))
	apitest.AssertEqual(t, "block", []any{block.Hash, block.Votes.Hash(), block.Counts.SettledCount}, []any{raw.Header.Hash(), raw.Header.VotesHash, 3})
	apitest.AssertEqual(t, "body error", raw.CheckBody(), nil)
	apitest.AssertEqual(t, "finality proof", testnet.Must(c.GetFinalityProof(ctx, 2)), block.Finality)
}

func TestRegistryAndPenalties(t *testing.T) {
	network, node := startNode(t, apitest.Options{})
	c, ctx := node.Client, t.Context()
	deposit := types.FormatAmount(network.Genesis.Validators[3].Deposit, network.Genesis.Decimals)
	observer := &types.Operation{ID: "observer", Kind: types.OperationRegisterObserver, TransportKey: network.DeriveKey("observer", 0).PublicKey(), Addresses: []string{"observer.example:1"}}
	network.FinalizeBlockAfter(0, []types.Evidence{network.SignDoubleVote(9, 3)}, network.SignOperation(0, 0, observer))
	network.FinalizeBlock(network.SignOperation(2, 0, &types.Operation{ID: "exit", Kind: types.OperationWithdraw, Node: 2}))
	network.FinalizeBlock()

	validators := testnet.Must(c.ListValidators(ctx)).Validators
	summarize := func(v client.Validator) []any {
		return []any{v.Status, v.Deposit, v.Stake, v.Participation, v.PayoutHeight > 0}
	}
	apitest.AssertEqual(t, "validator 0", summarize(validators[0]), []any{"active", deposit, deposit, 1.0, false})
	apitest.AssertEqual(t, "validator 2", summarize(validators[2]), []any{"unbonding", deposit, "0.00", 1.0, true})
	apitest.AssertEqual(t, "validator 3", summarize(validators[3]), []any{"slashed", "0.00", "0.00", 0.5, false})
	apitest.AssertEqual(t, "penalties", testnet.Must(c.ListPenalties(ctx)).Penalties,
		[]client.Penalty{{AtBlock: client.AtBlock{Height: 1, BlockTime: network.Genesis.SlotEnd(1)}, Validator: 3, Member: testnet.FormatMemberName(3), Amount: deposit}})
	apitest.AssertEqual(t, "evidence error", verify.NewWithScheme(network.Genesis, network.Scheme).VerifyEvidence(testnet.Must(c.ExportEvidence(ctx, 3))), nil)
	apitest.AssertEqual(t, "observer key", testnet.Must(c.ListObservers(ctx)).Observers[0].TransportKey, observer.TransportKey)
	apitest.AssertEqual(t, "member", testnet.Must(c.GetMember(ctx, testnet.FormatMemberName(0))).Member, testnet.Must(c.ListMembers(ctx)).Members[1])
	apitest.AssertEqual(t, "genesis hash", testnet.Must(c.GetGenesis(ctx)).Hash(), network.GenesisHash)
}

func TestEvidenceResultsFollowTheRequestOrder(t *testing.T) {
	var hasRefused bool
	network, node := startNode(t, apitest.Options{GetVerdict: func(votes types.Aggregate) enforcer.Verdict {
		switch {
		case votes.Signers.Has(0):
			return enforcer.Verdict{Status: enforcer.StatusInvalid, Err: types.ErrInvalidSignature}
		case !hasRefused:
			hasRefused = true
			return enforcer.Verdict{Status: enforcer.StatusBusy, Err: errors.New("queue is full")}
		default:
			return enforcer.Verdict{Status: enforcer.StatusNoDeposit, Validators: votes.Signers}
		}
	}})
	evidence := network.SignDoubleVote(9, 3)
	network.FinalizeBlockAfter(0, []types.Evidence{evidence})
	response := testnet.Must(network.NewClient(client.Config{URLs: []string{node.URL}}).SubmitEvidence(t.Context(), client.EvidenceRequest{
		Votes:    []types.Aggregate{network.SignDoubleVote(9, 0).First, evidence.First},
		Evidence: slices.Repeat([]types.Evidence{evidence}, client.MaxDocumentsPerRequest+1),
	}))
	apitest.AssertEqual(t, "code", response.Votes[0].Error.Code, client.CodeInvalidEvidence)
	apitest.AssertEqual(t, "penalty height", response.Votes[1].Penalties[0].Height, 1)
	apitest.AssertEqual(t, "last results", response.Evidence[client.MaxDocumentsPerRequest:], response.Votes[1:])
}

func TestOpenAPIDescribesTheWireFormat(t *testing.T) {
	_, node := startNode(t, apitest.Options{})
	response := serveRequest(node, "GET", "/openapi.json", "")
	type schema struct{ Properties map[string]struct{ Type any } }
	schemas := decodeResponse[struct {
		Components struct{ Schemas map[string]schema }
	}](t, response).Components.Schemas
	for _, reference := range regexp.MustCompile(`#/components/schemas/(\w+)`).FindAllStringSubmatch(response.Body.String(), -1) {
		if len(schemas[reference[1]].Properties) == 0 {
			t.Errorf("schema %s is missing or empty", reference[1])
		}
	}
	for _, field := range [][2]string{{"LedgerCheckpoint", "round"}, {"LedgerCheckpoint", "hash"}, {"LedgerAggregate", "signers"}, {"Entry", "from"}, {"BlockProof", "nodes"}, {"Problem", "code"}} {
		apitest.AssertEqual(t, field[0]+"."+field[1], schemas[field[0]].Properties[field[1]].Type, "string")
	}
}
