package ingress_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/node/ingress"
	"marlowe.example/marrow/internal/replica/mempool"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

var payer = testnet.FormatMemberName(0)

// fixture is a network with one node.
type fixture struct {
	*apitest.Network
	t    *testing.T
	node *apitest.Node
}

func newFixture(t *testing.T, options apitest.Options) *fixture {
	t.Parallel()
	network := apitest.NewNetwork(t, testnet.Config{})
	return &fixture{network, t, network.AddNode(options)}
}

func (f *fixture) addNode(options apitest.Options) *fixture {
	return &fixture{f.Network, f.t, f.AddNode(options)}
}

func (f *fixture) signTransfer(id string, amount uint64) []byte {
	return f.SignWithLifetime(time.Minute, apitest.NewTransfer(id, amount))
}

func (f *fixture) assertSubmit(expected string, transactions ...[]byte) []client.Result {
	f.t.Helper()
	results, err := f.node.Client.Submit(f.t.Context(), transactions...)
	if !errors.Is(err, client.ErrOutcomeUnknown) {
		apitest.AssertEqual(f.t, "error", err, nil)
	}
	apitest.AssertResults(f.t, results, expected)
	return results
}

// startWaiting submits transactions, and returns once the node has pendingCount pending IDs.
func (f *fixture) startWaiting(pendingCount int, transactions ...[]byte) <-chan []client.Result {
	results, forwardedCount := make(chan []client.Result, 1), f.CountForwarded()
	go func() {
		answer, _ := f.node.Client.SubmitAndWait(f.t.Context(), transactions...)
		results <- answer
	}()
	apitest.WaitUntil(f.t, "the transactions are pending", func() bool {
		return f.CountForwarded() > forwardedCount && f.node.Ingress.CountPending() == pendingCount
	})
	return results
}

func (f *fixture) assertStatus(id string, expiry time.Time, expected types.Status) {
	f.t.Helper()
	lookups := testnet.Must(f.node.Client.LookupOutcomes(f.t.Context(), client.LookupRequest{Member: payer, IDs: []string{id}, Expiry: expiry}))
	apitest.AssertEqual(f.t, "status of "+id, lookups[0].Status, expected)
}

// exceedIDRetention finalizes blocks until execution has forgotten all IDs.
func (f *fixture) exceedIDRetention() {
	for range 2 * types.MaxProtocolVersion().Rules().MinIDRetentionBlocks {
		f.FinalizeBlockAfter(time.Minute, nil)
	}
}

func TestStatusGoesFromUnknownThroughPendingToFinal(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.assertStatus("a", time.Time{}, types.StatusUnknown)
	results := f.startWaiting(2, f.signTransfer("a", 5), f.signTransfer("overdraft", 2*testnet.DefaultBalance))
	f.assertStatus("a", time.Time{}, types.StatusPending)
	f.FinalizeBlock()
	apitest.AssertResults(t, <-results, "settled | insufficient_funds")
	f.assertStatus("a", time.Time{}, types.StatusSettled)
	f.assertStatus("overdraft", time.Time{}, types.StatusRejected)
	apitest.AssertEqual(t, "pending count", f.node.Ingress.CountPending(), 0)
}

func TestInvalidTransactionsDoNotAffectOthers(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	valid := types.Transaction{Member: payer, Expiry: f.Now().Add(time.Minute), Transfers: apitest.NewTransfers("invalid", 1)}
	tampered, foreign, misdirected := f.signTransfer("tampered", 1), valid, apitest.NewTransfer("misdirected", 1)
	foreign.Member, foreign.Transfers = "nobody", []types.Transfer{{ID: "x", From: types.Account{Member: "nobody"}, To: testnet.NewAccount(1, 0), Amount: 1}}
	misdirected.To.Number = 99
	f.assertSubmit("pending | !invalid_signature | !invalid_signature | !unauthorized_key | !unknown_member | !unknown_account | !expiry_too_far | expired | pending",
		f.signTransfer("first", 1),
		bytes.Replace(tampered, []byte("tampered"), []byte("modified"), 1),
		testnet.Must(valid.Sign(types.Hash{1}, f.MemberKeys[0])),
		f.SignTransaction(f.MemberKeys[1], valid),
		f.SignTransaction(f.MemberKeys[0], foreign),
		f.SignWithLifetime(time.Minute, misdirected),
		f.SignWithLifetime(6*time.Minute, apitest.NewTransfer("early", 1)),
		f.SignWithLifetime(-time.Second, apitest.NewTransfer("late", 1)),
		f.SignWithLifetime(types.MaxTransactionLifetime, apitest.NewTransfer("last", 2)))
	f.FinalizeBlock()
	apitest.AssertEqual(t, "paid amount", f.GetPaidAmount(), 3)
}

func TestRepeatReturnsFirstOutcomeAfterExecutionForgotTheID(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	original, overdraft := f.signTransfer("a", 5), f.signTransfer("overdraft", 2*testnet.DefaultBalance)
	f.FinalizeBlock(original)
	f.FinalizeBlock(overdraft, original)
	f.exceedIDRetention()
	results := f.assertSubmit("settled | settled | id_conflict | insufficient_funds", original, f.signTransfer("a", 5), f.signTransfer("a", 6), overdraft)
	apitest.AssertEqual(t, "height", results[1].Outcomes[0].Height, 1)
	partialRepeat := f.SignWithLifetime(time.Minute, apitest.NewTransfer("a", 5), apitest.NewTransfer("new", 1))
	outcomes := f.assertSubmit("settled unknown", partialRepeat)[0].Outcomes
	apitest.AssertEqual(t, "IsPartialRepeat", outcomes[1].IsPartialRepeat, true)
	f.FinalizeBlock()
	apitest.AssertEqual(t, "paid amount", f.GetPaidAmount(), 5)
}

func TestRepeatReturnsOutcomeAfterKeyRotation(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	rotation := f.SignOperation(0, 0, &types.Operation{ID: "rotate", Kind: types.OperationChangeKeys, OwnerKey: f.DeriveKey("rotated", 0).PublicKey()})
	f.FinalizeBlock(rotation)
	f.assertSubmit("settled | !unauthorized_key", rotation, f.signTransfer("a", 1))
}

func TestContentsRacingThroughTwoNodesGiveOneConflict(t *testing.T) {
	first := newFixture(t, apitest.Options{})
	second := first.addNode(apitest.Options{})
	winner := first.startWaiting(1, first.signTransfer("a", 5))
	others := second.startWaiting(1, first.signTransfer("a", 6), first.SignWithLifetime(2*time.Minute, apitest.NewTransfer("a", 5)))
	first.FinalizeBlock()
	apitest.AssertResults(t, <-winner, "settled")
	apitest.AssertResults(t, <-others, "id_conflict | settled")
	apitest.AssertEqual(t, "paid amount", first.GetPaidAmount(), 5)
}

func TestIDRepeatedInsideOneTransaction(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	results := f.startWaiting(1, f.SignWithLifetime(time.Minute, apitest.NewTransfer("a", 5), apitest.NewTransfer("a", 5), apitest.NewTransfer("a", 6)))
	f.FinalizeBlock()
	apitest.AssertResults(t, <-results, "settled settled id_conflict")
	apitest.AssertEqual(t, "paid amount", f.GetPaidAmount(), 5)
}

func TestIDExpiresOnlyAfterItsLastTransaction(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	other, slot := f.addNode(apitest.Options{}), f.Genesis.SlotDuration()
	expiry, short := f.Now().Add(3*slot), f.SignWithLifetime(slot, apitest.NewTransfer("a", 5))
	results := f.startWaiting(1, short)
	f.assertSubmit("pending", f.SignWithLifetime(3*slot, apitest.NewTransfer("a", 5)))
	f.DropForwarded()

	f.FinalizeBlockAfter(2*slot, nil)
	apitest.AssertEqual(t, "block time", f.Now(), expiry)
	f.assertSubmit("pending", short)
	other.assertStatus("a", expiry, types.StatusUnknown)

	f.FinalizeBlock()
	apitest.AssertResults(t, <-results, "expired")
	lookups := testnet.Must(f.node.Ingress.Lookup(t.Context(), &client.LookupRequest{Member: testnet.FormatMemberName(0), IDs: []string{"a"}}))
	apitest.AssertEqual(t, "node's status without an expiry", lookups[0].Status, types.StatusExpired)
	f.assertStatus("a", time.Time{}, types.StatusUnknown) // The client cannot verify that status.
	f.assertStatus("a", f.Now().Add(time.Minute), types.StatusUnknown)
	other.assertStatus("a", expiry, types.StatusExpired)

	other.assertSubmit("pending", f.signTransfer("a", 7))
	f.FinalizeBlock()
	f.assertStatus("a", expiry, types.StatusSettled)
	apitest.AssertEqual(t, "paid amount", f.GetPaidAmount(), 7)
}

func TestBlockBetweenCheckAndForwardRepeatsTheCheck(t *testing.T) {
	var f *fixture
	f = newFixture(t, apitest.Options{BeforeAdd: sync.OnceValue(func() error {
		f.FinalizeBlock(f.signTransfer("a", 6))
		return nil
	})})
	f.assertSubmit("id_conflict | pending", f.signTransfer("a", 5), f.signTransfer("b", 1))
	apitest.AssertEqual(t, "forwarded count", f.CountForwarded(), 1)
}

func TestOutcomeInSkippedBlockIsNotReportedAsExpired(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	transaction := f.signTransfer("a", 5)
	results := f.startWaiting(1, transaction)
	f.node.IsSkippingBlocks.Store(true)
	f.FinalizeBlock()
	f.node.IsSkippingBlocks.Store(false)
	f.FinalizeBlockAfter(time.Hour, nil)
	apitest.AssertResults(t, <-results, "settled")
	f.assertSubmit("settled", transaction)
	f.assertStatus("a", time.Time{}, types.StatusSettled)
}

func TestOneResponseProvesOldAndNewOutcomes(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	old := apitest.NewTransfers("old", 700)
	f.FinalizeBlock(f.SignWithLifetime(time.Minute, old...))
	f.exceedIDRetention()
	results := f.startWaiting(1, f.SignWithLifetime(time.Minute, old[699], old[3], old[256], old[255]), f.signTransfer("new", 1))
	f.FinalizeBlock()
	apitest.AssertResults(t, <-results, "settled settled settled settled | settled")
}

func TestFullMempoolRefusesMemberBeforeSignatureCheck(t *testing.T) {
	var isFull atomic.Bool
	f := newFixture(t, apitest.Options{HasCapacity: func(member string) bool { return member != payer || !isFull.Load() }})
	submit := func(transactions ...[]byte) []client.Result {
		return testnet.Must(f.node.Ingress.Submit(t.Context(), transactions, 0)).Results
	}
	accepted, forged := f.signTransfer("accepted", 1), f.signTransfer("forged", 1)
	forged[len(forged)-40] ^= 1
	settled := f.signTransfer("settled", 1)
	results := f.startWaiting(1, settled)
	f.FinalizeBlock()
	<-results
	results = f.startWaiting(1, accepted)
	isFull.Store(true)
	apitest.AssertResults(t, submit(f.signTransfer("refused", 1)), "!overloaded")
	apitest.AssertResults(t, submit(forged, settled, accepted, f.SignTransfer(2, 3, "other member", 1, 0)), "!overloaded | settled | pending | pending")
	f.assertStatus("refused", time.Time{}, types.StatusUnknown)
	f.FinalizeBlock()
	<-results
	isFull.Store(false)
	apitest.AssertResults(t, submit(forged), "!invalid_signature")
}

func TestTransactionThatTheMempoolRefusesIsNotPending(t *testing.T) {
	f := newFixture(t, apitest.Options{BeforeAdd: func() error { return mempool.ErrFull }})
	apitest.AssertResults(t, testnet.Must(f.node.Ingress.Submit(t.Context(), [][]byte{f.signTransfer("refused", 1)}, 0)).Results, "!overloaded")
	f.assertStatus("refused", time.Time{}, types.StatusUnknown)
}

func TestFinalityBecomesStaleWhileBlockTimeIsAheadOfTheClock(t *testing.T) {
	var index ingress.History
	f := newFixture(t, apitest.Options{WrapHistory: func(wrapped ingress.History) ingress.History {
		index = wrapped
		return wrapped
	}})
	now := f.Now()
	in := ingress.New(ingress.Config{Genesis: f.Genesis, Scheme: f.Scheme, History: index, Now: func() time.Time { return now }})
	isStale := func() bool {
		_, isStale := in.GetFinalityAge(f.Now(), now)
		return isStale
	}
	in.HandleFinalized(f.FinalizeBlockAfter(4*time.Hour, nil))
	now = now.Add(time.Minute)
	apitest.AssertEqual(t, "stale a minute after the last block", isStale(), true)
	now = f.Now()
	apitest.AssertEqual(t, "stale when the clock reaches the last block's time", isStale(), true)
	in.HandleFinalized(f.FinalizeBlock())
	apitest.AssertEqual(t, "stale after a new block", isStale(), false)
}

func TestStaleNodeRefusesNoAccountWhileBlockTimeIsAhead(t *testing.T) {
	now := time.Now()
	f := newFixture(t, apitest.Options{GetIngressTime: func() time.Time { return now }})
	f.FinalizeBlockAfter(4*time.Hour, nil)
	transfer := apitest.NewTransfer("a", 1)
	transfer.From.Number = 1 << 30
	submit := func() []client.Result {
		return testnet.Must(f.node.Ingress.Submit(t.Context(), [][]byte{f.SignWithLifetime(time.Minute, transfer)}, 0)).Results
	}
	apitest.AssertResults(t, submit(), "!unknown_account")
	now = now.Add(time.Minute)
	apitest.AssertResults(t, submit(), "!not_ready")
}

func TestRequestAboveTransferLimitIsRefused(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	large := f.SignWithLifetime(time.Minute, apitest.NewTransfers("a", types.MaxTransfersPerTransaction)...)
	_, err := f.node.Ingress.Submit(t.Context(), slices.Repeat([][]byte{large}, client.MaxTransfersPerRequest/types.MaxTransfersPerTransaction+1), 0)
	apitest.AssertEqual(t, "code", client.GetCode(err), client.CodeTooLarge)
	apitest.AssertEqual(t, "forwarded count", f.CountForwarded(), 0)
}

// Concurrent clients share a key, and every accepted transfer reaches a final status.
func TestConcurrentClientsWithOneKeyAllGetFinalStatuses(t *testing.T) {
	const clientCount, roundCount = 8, 25
	f := newFixture(t, apitest.Options{})
	urls := []string{f.node.URL, f.AddNode(apitest.Options{}).URL}
	f.StartFinalizing()
	var group sync.WaitGroup
	for clientIndex := range clientCount {
		c := f.NewClient(client.Config{URLs: urls[clientIndex%2:][:1]})
		group.Go(func() {
			for round := range roundCount {
				results, err := c.SubmitAndWait(apitest.NewContext(t, apitest.Timeout), f.signTransfer(fmt.Sprint("shared-", round), 1), f.signTransfer(fmt.Sprint(clientIndex, "-", round), 1))
				if err != nil || results[0].Outcomes[0].Status != types.StatusSettled || results[1].Outcomes[0].Status != types.StatusSettled {
					t.Errorf("client %d, round %d: results = %+v, error = %v", clientIndex, round, results, err)
				}
			}
		})
	}
	group.Wait()
	apitest.AssertEqual(t, "paid amount", f.GetPaidAmount(), (clientCount+1)*roundCount)
}

// The node tracks no ID of a partial repeat, which another node may have forwarded.
func TestUntrackedTransferDoesNotExpireDuringTheWait(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.FinalizeBlock(f.signTransfer("a", 1))
	repeat := f.SignWithLifetime(10*time.Second, apitest.NewTransfer("a", 1), apitest.NewTransfer("b", 1))
	other := f.signTransfer("c", 1)
	results := f.startWaiting(1, repeat, other)
	f.DropForwarded()
	f.FinalizeBlock(repeat)
	f.FinalizeBlockAfter(20*time.Second, nil, other)
	if status := (<-results)[0].Outcomes[1].Status; status == types.StatusExpired {
		t.Fatalf("status of the settled transfer is %s", status)
	}
}
