package ingress_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/node/ingress"
	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// firstIndexedHeight is where the history of a node that synced from a snapshot starts.
const firstIndexedHeight = 3

type incompleteHistory struct{ ingress.History }

func wrapIncomplete(complete ingress.History) ingress.History { return incompleteHistory{complete} }

func (h incompleteHistory) PeekCoverage() history.Coverage {
	_, coverage, _ := h.FindOutcomes(context.Background(), nil)
	return coverage
}

func (h incompleteHistory) FindOutcomesWithArchive(ctx context.Context, ids []types.IDDigest) ([]history.Position, history.Coverage, error) {
	return h.FindOutcomes(ctx, ids)
}

// FindOutcomes reports the missing blocks as pruned, like a node that pruned them with their IDs.
func (h incompleteHistory) FindOutcomes(ctx context.Context, ids []types.IDDigest) ([]history.Position, history.Coverage, error) {
	positions, coverage, err := h.History.FindOutcomes(ctx, ids)
	for index := range positions {
		if positions[index].Height < firstIndexedHeight {
			positions[index] = history.Position{}
		}
	}
	coverage.FirstHeight, coverage.PrunedHeight = firstIndexedHeight, firstIndexedHeight-1
	coverage.MissingIDHeight, coverage.IsRestArchived = coverage.PrunedHeight, false
	return positions, coverage, err
}

type replyEditor func(validator types.NodeID, reply []byte) []byte

func (f *fixture) serveLookup(_ types.NodeID, request []byte) []byte {
	return f.node.Ingress.ServeLookup(request)
}

// newIncompleteFixture returns a node that lacks the outcomes of transfers, which
// are in era 1. editReply changes its peer's replies.
func newIncompleteFixture(t *testing.T, transfers []types.Transfer, editReply replyEditor) *fixture {
	return newIncompleteFixtureOfVersion(t, uint32(types.MaxProtocolVersion()), transfers, editReply)
}

// newIncompleteFixtureOfVersion has five validators, of which the payer owns 0. Validator 3 is slashed.
func newIncompleteFixtureOfVersion(t *testing.T, version uint32, transfers []types.Transfer, editReply replyEditor) *fixture {
	config := testnet.Config{Stakes: []uint64{1000, 1000, 1000, 1000, 1000}, Edit: func(g *types.Genesis) { g.Version = version }}
	peer := (&fixture{Network: apitest.NewNetwork(t, config), t: t}).addNode(apitest.Options{})
	f := peer.addNode(apitest.Options{WrapHistory: wrapIncomplete, CallPeer: func(validator types.NodeID, request []byte) []byte {
		return editReply(validator, peer.serveLookup(validator, request))
	}})
	f.FinalizeBlockAfter(0, []types.Evidence{f.SignDoubleVote(9, 3)})
	f.FinalizeBlock(f.SignWithLifetime(time.Minute, transfers...))
	f.exceedIDRetention()
	return f
}

func TestIncompleteHistoryUsesPeersReceipts(t *testing.T) {
	old := apitest.NewTransfers("old", 300)
	f := newIncompleteFixture(t, old, func(validator types.NodeID, reply []byte) []byte {
		if validator == 0 {
			return nil
		}
		return reply
	})
	f.assertSubmit(strings.Repeat("settled ", len(old))+"| id_conflict | pending", f.SignWithLifetime(time.Minute, old...), f.signTransfer("old-7", 2), f.signTransfer("new", 1))
	f.assertStatus("old-299", time.Time{}, types.StatusSettled)
	f.FinalizeBlock()
	apitest.AssertEqual(t, "paid amount", f.GetPaidAmount(), 301)
}

func TestPeerSearchThatOutlastsABlockStillAdmits(t *testing.T) {
	var slowPeers atomic.Pointer[fixture]
	f := newIncompleteFixture(t, apitest.NewTransfers("old", 1), func(_ types.NodeID, reply []byte) []byte {
		// A reply starts with its number of IDs, and a background probe has one.
		isForSubmission := len(reply) >= 4 && slices.Contains([]uint32{2, 3}, binary.BigEndian.Uint32(reply))
		if f := slowPeers.Load(); f != nil && isForSubmission {
			f.FinalizeBlock()
		}
		return reply
	})
	slowPeers.Store(f)
	f.assertSubmit("id_conflict | pending pending", f.signTransfer("old-0", 2), f.SignWithLifetime(4*time.Minute, apitest.NewTransfers("new", 2)...))
	f.FinalizeBlock()
	apitest.AssertEqual(t, "paid amount", f.GetPaidAmount(), 3)
}

func TestUnusablePeerReplyAdmitsNothing(t *testing.T) {
	for name, editReply := range map[string]replyEditor{
		"forged receipt": func(_ types.NodeID, reply []byte) []byte {
			return bytes.Replace(reply, []byte(`"0.01"`), []byte(`"0.02"`), 1)
		},
		"no reply":    func(types.NodeID, []byte) []byte { return nil },
		"no progress": func(types.NodeID, []byte) []byte { return make([]byte, 8) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newIncompleteFixture(t, apitest.NewTransfers("old", 1), editReply)
			_, err := f.node.Client.Submit(t.Context(), f.signTransfer("old-0", 2))
			apitest.AssertEqual(t, "code", client.GetCode(err), client.CodeHistoryIncomplete)
			apitest.AssertEqual(t, "forwarded count", f.CountForwarded(), 0)
		})
	}
}

func TestPeerReceiptFromAnotherHistoryIsRefused(t *testing.T) {
	var forged *fixture
	f := newFixture(t, apitest.Options{WrapHistory: wrapIncomplete, CallPeer: func(validator types.NodeID, request []byte) []byte {
		return forged.serveLookup(validator, request)
	}})
	sameGenesis := testnet.Config{Edit: func(genesis *types.Genesis) { genesis.Time = f.Genesis.Time }}
	forged = (&fixture{Network: apitest.NewNetwork(t, sameGenesis), t: t}).addNode(apitest.Options{})
	forged.FinalizeBlock(forged.signTransfer("a", 1))
	forged.exceedIDRetention()
	f.FinalizeBlock()
	f.exceedIDRetention()
	_, err := f.node.Ingress.Lookup(t.Context(), &client.LookupRequest{Member: payer, IDs: []string{"a"}})
	apitest.AssertEqual(t, "code", client.GetCode(err), client.CodeHistoryIncomplete)
}

func TestByzantinePeerBelowAThirdChangesNoAnswer(t *testing.T) {
	noOutcome, pruned := make([]byte, 8), []byte{7: 1, 19: 1}
	for _, falseAnswer := range [][]byte{noOutcome, pruned} {
		f := newIncompleteFixtureOfVersion(t, 4, apitest.NewTransfers("old", 1), func(validator types.NodeID, reply []byte) []byte {
			if validator == 0 && reply != nil {
				return append(reply[:4], falseAnswer...)
			}
			return reply
		})
		f.assertSubmit("settled", f.signTransfer("old-0", 1))
		f.assertSubmit("pending", f.signTransfer("new", 1))
	}
}

func TestAnswersOfLessThanAThirdAdmitNothing(t *testing.T) {
	var answeringCount atomic.Uint32
	answeringCount.Store(1)
	f := newIncompleteFixtureOfVersion(t, 4, apitest.NewTransfers("old", 1), func(validator types.NodeID, reply []byte) []byte {
		if uint32(validator) < answeringCount.Load() {
			return reply
		}
		return nil
	})
	_, err := f.node.Client.Submit(t.Context(), f.signTransfer("new", 1))
	apitest.AssertEqual(t, "code", client.GetCode(err), client.CodeHistoryIncomplete)
	answeringCount.Store(2)
	f.assertSubmit("pending", f.signTransfer("new", 1))
	apitest.WaitUntil(t, "the node is ready", func() bool {
		f.FinalizeBlock()
		return f.node.Ingress.CheckHistoryReadiness() == nil
	})
}

func TestNodesThatPrunedIDsRefuseAndAreNotReady(t *testing.T) {
	var f *fixture
	f = newFixture(t, apitest.Options{WrapHistory: wrapIncomplete, CallPeer: func(_ types.NodeID, request []byte) []byte { return f.node.Ingress.ServeLookup(request) }})
	f.FinalizeBlock(f.signTransfer("a", 1))
	f.exceedIDRetention()
	_, err := f.node.Client.Submit(t.Context(), f.signTransfer("a", 1))
	apitest.AssertEqual(t, "code", client.GetCode(err), client.CodeHistoryIncomplete)
	_, err = f.node.Ingress.Lookup(t.Context(), &client.LookupRequest{Member: payer, IDs: []string{"a"}})
	apitest.AssertEqual(t, "lookup code", client.GetCode(err), client.CodeHistoryIncomplete)
	apitest.AssertEqual(t, "readiness", testnet.Must(f.node.Client.GetStatus(t.Context())).IsReady, false)
}

// prunedHistory has all IDs, but no blocks below firstIndexedHeight.
type prunedHistory struct {
	ingress.History
	// isDamaged means that the node has lost those blocks without pruning them.
	isDamaged bool
}

func (h prunedHistory) FindOutcomes(ctx context.Context, ids []types.IDDigest) ([]history.Position, history.Coverage, error) {
	positions, coverage, err := h.History.FindOutcomes(ctx, ids)
	for index, position := range positions {
		if position.HasOutcome() && position.Height < firstIndexedHeight {
			positions[index] = history.NewPrunedPosition(position.Height)
		}
	}
	if !h.isDamaged {
		coverage.PrunedHeight = firstIndexedHeight - 1
	}
	return positions, coverage, err
}

func (h prunedHistory) FindOutcomesWithArchive(ctx context.Context, ids []types.IDDigest) ([]history.Position, history.Coverage, error) {
	return h.FindOutcomes(ctx, ids)
}

func TestPrunedIDIsNeitherAdmittedNorExpiredNorUnknown(t *testing.T) {
	pruned := newFixture(t, apitest.Options{WrapHistory: func(complete ingress.History) ingress.History { return prunedHistory{History: complete} }})
	erased := pruned.addNode(apitest.Options{WrapHistory: wrapIncomplete, CallPeer: pruned.serveLookup})
	settled, expiry := pruned.signTransfer("a", 1), pruned.Now().Add(time.Minute)
	pruned.FinalizeBlock(settled)
	pruned.exceedIDRetention()
	for _, f := range []*fixture{pruned, erased} {
		transactions := [][]byte{settled, f.signTransfer("a", 1), f.SignWithLifetime(-time.Second, apitest.NewTransfer("b", 1)), f.signTransfer("c", 1)}
		apitest.AssertResults(t, testnet.Must(f.node.Ingress.Submit(t.Context(), transactions, 0)).Results, "!pruned | !pruned | expired | pending")
		_, err := f.node.Ingress.Lookup(t.Context(), &client.LookupRequest{Member: payer, IDs: []string{"a"}, Expiry: expiry})
		apitest.AssertEqual(t, "code", client.GetCode(err), client.CodePruned)
	}
}

func TestIDInADamagedBlockGetsItsOutcomeFromPeers(t *testing.T) {
	peer := newFixture(t, apitest.Options{})
	var isPartitioned atomic.Bool
	var damaged *fixture
	damaged = peer.addNode(apitest.Options{
		WrapHistory: func(complete ingress.History) ingress.History { return prunedHistory{complete, true} },
		CallPeer: func(validator types.NodeID, request []byte) []byte {
			if isPartitioned.Load() {
				return damaged.serveLookup(validator, request)
			}
			return peer.serveLookup(validator, request)
		},
	})
	settled := peer.signTransfer("a", 1)
	peer.FinalizeBlock(settled)
	damaged.assertSubmit("settled", settled)
	isPartitioned.Store(true)
	_, err := damaged.node.Client.Submit(t.Context(), settled)
	apitest.AssertEqual(t, "code", client.GetCode(err), client.CodeHistoryIncomplete)
}

// FuzzPeerLookup uses its input as a peer's request and as a peer's reply.
func FuzzPeerLookup(f *testing.F) {
	network := apitest.NewNetwork(f, testnet.Config{})
	peer := network.AddNode(apitest.Options{})
	digest := types.NewIDDigest(payer, "a")
	height := binary.BigEndian.AppendUint64(nil, firstIndexedHeight-1)
	request := slices.Concat([]byte{0}, height, height, []byte{3: 1}, digest[:])
	// The node's readiness probe also calls its peers, from another goroutine.
	var reply atomic.Pointer[[]byte]
	reply.Store(new([]byte))
	node := network.AddNode(apitest.Options{WrapHistory: wrapIncomplete, CallPeer: func(types.NodeID, []byte) []byte { return *reply.Load() }})
	network.FinalizeBlock(network.SignWithLifetime(time.Minute, apitest.NewTransfer("a", 1)))
	network.FinalizeBlock()
	f.Add(request)
	f.Add(peer.Ingress.ServeLookup(request))
	query := &client.LookupRequest{Member: payer, IDs: []string{"a"}}
	f.Fuzz(func(t *testing.T, message []byte) {
		peer.Ingress.ServeLookup(message)
		reply.Store(&message)
		if lookups, err := node.Ingress.Lookup(t.Context(), query); err == nil && lookups[0].Receipt != nil {
			apitest.AssertEqual(t, "amount", lookups[0].Receipt.Amount, "0.01")
			apitest.AssertEqual(t, "status", lookups[0].Status, types.StatusSettled)
		}
	})
}

// repeatedHistory has a second outcome of every ID in its newest block.
type repeatedHistory struct{ ingress.History }

func (h repeatedHistory) FindOutcomes(ctx context.Context, ids []types.IDDigest) ([]history.Position, history.Coverage, error) {
	_, coverage, err := wrapIncomplete(h.History).FindOutcomes(ctx, ids)
	return slices.Repeat([]history.Position{{Height: coverage.Height}}, len(ids)), coverage, err
}

// A faulty leader can include an ID again after execution has forgotten it.
func TestIncompleteHistoryReturnsTheFirstOfTwoOutcomes(t *testing.T) {
	peer := newFixture(t, apitest.Options{})
	f := peer.addNode(apitest.Options{CallPeer: peer.serveLookup, WrapHistory: func(complete ingress.History) ingress.History { return repeatedHistory{complete} }})
	f.FinalizeBlock(f.signTransfer("old-0", 1))
	f.exceedIDRetention()
	f.FinalizeBlock(f.signTransfer("old-0", 2*testnet.DefaultBalance))
	f.assertStatus("old-0", time.Time{}, types.StatusSettled)
	f.assertSubmit("settled", f.signTransfer("old-0", 1))
}

// countingHistory counts the IDs of a search, which reads a batch for each outcome.
type countingHistory struct {
	ingress.History
	outcomeCount *atomic.Int64
}

func (h countingHistory) FindOutcomesWithArchive(ctx context.Context, ids []types.IDDigest) ([]history.Position, history.Coverage, error) {
	h.outcomeCount.Add(int64(len(ids)))
	return h.FindOutcomes(ctx, ids)
}

func TestPeerLookupStopsReadingOnceItsReplyIsFull(t *testing.T) {
	const idCount, maxOutcomeCount = 8192, 512
	var outcomeCount atomic.Int64
	f := newFixture(t, apitest.Options{WrapHistory: func(complete ingress.History) ingress.History { return countingHistory{complete, &outcomeCount} }})
	digest := f.FinalizeBlock(f.signTransfer("a", 1)).Result.IDs[0]
	heights := bytes.Repeat(binary.BigEndian.AppendUint64(nil, 1), 2)
	request := binary.BigEndian.AppendUint32(append([]byte{0}, heights...), idCount)
	reply := f.node.Ingress.ServeLookup(append(request, bytes.Repeat(digest[:], idCount)...))
	if count := outcomeCount.Load(); reply == nil || count > maxOutcomeCount {
		t.Fatalf("reply of %d bytes cost %d reads, expected a reply and at most %d", len(reply), count, maxOutcomeCount)
	}
}

// importingHistory asks for one page of IDs, and discards it.
type importingHistory struct{ ingress.History }

func (importingHistory) ImportIDPage(fetchPage func(history.IDPageRequest) ([]byte, error)) (bool, error) {
	_, err := fetchPage(history.IDPageRequest{Start: history.Position{Height: 1}, LastHeight: firstIndexedHeight - 1})
	return false, err
}

// A node that replays from an old disk or snapshot has a set whose keys may be paid out.
func TestSetOlderThanTheUnbondingPeriodIsNotTrustedForIDs(t *testing.T) {
	peer := newFixture(t, apitest.Options{})
	var tipAge atomic.Int64
	f := peer.addNode(apitest.Options{
		WrapHistory:    func(complete ingress.History) ingress.History { return importingHistory{wrapIncomplete(complete)} },
		GetIngressTime: func() time.Time { return peer.Now().Add(time.Duration(tipAge.Load())) },
		CallPeer:       peer.serveLookup,
	})
	f.exceedIDRetention()
	period := time.Duration(f.Genesis.UnbondingBlocks) * f.Genesis.SlotDuration()
	for age, isTrusted := range map[time.Duration]bool{period: true, period + time.Second: false} {
		tipAge.Store(int64(age))
		_, lookupErr := f.node.Client.GetOutcome(t.Context(), payer, "new")
		if copyErr := f.node.Ingress.CopyMissingIDs(t.Context()); (copyErr == nil) != isTrusted || (lookupErr == nil) != isTrusted {
			t.Errorf("with a tip of age %v the copy returns %v and the lookup %v, expected success: %t", age, copyErr, lookupErr, isTrusted)
		}
	}
}

func TestFirstBlockAfterAHaltLongerThanUnbondingRestoresAdmission(t *testing.T) {
	f := newIncompleteFixture(t, apitest.NewTransfers("old", 1), func(_ types.NodeID, reply []byte) []byte { return reply })
	f.FinalizeBlockAfter(2*time.Duration(f.Genesis.UnbondingBlocks)*f.Genesis.SlotDuration(), nil)
	f.assertSubmit("id_conflict | pending", f.signTransfer("old-0", 2), f.signTransfer("new", 1))
}

// firstPrunedHistory reports the outcome of the first searched ID as pruned.
type firstPrunedHistory struct{ ingress.History }

func (h firstPrunedHistory) FindOutcomes(
	ctx context.Context, ids []types.IDDigest,
) ([]history.Position, history.Coverage, error) {
	positions, coverage, err := h.History.FindOutcomes(ctx, ids)
	if len(positions) > 0 {
		positions[0], coverage.PrunedHeight = history.NewPrunedPosition(1), 1
	}
	return positions, coverage, err
}

func TestProofOmitsTheOutcomesOfARefusedTransaction(t *testing.T) {
	wrapHistory := func(complete ingress.History) ingress.History { return firstPrunedHistory{complete} }
	f := newFixture(t, apitest.Options{WrapHistory: wrapHistory})
	transfers := apitest.NewTransfers("old", 4)
	f.FinalizeBlock(f.SignWithLifetime(time.Minute, transfers[0]))
	f.FinalizeBlock(f.SignWithLifetime(time.Minute, transfers[1:]...))
	results, _ := f.node.Client.Submit(t.Context(),
		f.SignWithLifetime(time.Minute, transfers[:2]...), f.SignWithLifetime(time.Minute, transfers[3]))
	apitest.AssertEqual(t, "status of the other transaction", results[1].Outcomes[0].Status, types.StatusSettled)
}

// lateArchiveHistory has its old IDs in the archive, and calls beforeSearch before each search there.
type lateArchiveHistory struct {
	incompleteHistory
	beforeSearch func(ids []types.IDDigest)
}

func (h lateArchiveHistory) FindOutcomes(
	ctx context.Context, ids []types.IDDigest,
) ([]history.Position, history.Coverage, error) {
	positions, coverage, err := h.incompleteHistory.FindOutcomes(ctx, ids)
	coverage.IsRestArchived = true
	return positions, coverage, err
}

func (h lateArchiveHistory) FindOutcomesWithArchive(
	ctx context.Context, ids []types.IDDigest,
) ([]history.Position, history.Coverage, error) {
	h.beforeSearch(ids)
	return h.FindOutcomes(ctx, ids)
}

func TestLookupHasNoReceiptAboveItsHeight(t *testing.T) {
	var f *fixture
	finalizeOnce := sync.OnceFunc(func() { f.FinalizeBlock(f.signTransfer("a", 1)) })
	f = newFixture(t, apitest.Options{WrapHistory: func(complete ingress.History) ingress.History {
		return lateArchiveHistory{incompleteHistory{complete}, func(ids []types.IDDigest) {
			if slices.Contains(ids, types.NewIDDigest(payer, "a")) {
				finalizeOnce()
			}
		}}
	}})
	f.exceedIDRetention()
	query := &client.LookupRequest{Member: payer, IDs: []string{"a"}}
	for _, expected := range []types.Status{types.StatusUnknown, types.StatusSettled} {
		lookup := testnet.Must(f.node.Ingress.Lookup(t.Context(), query))[0]
		if lookup.Status != expected || lookup.GetAnswerHeight() > lookup.Height {
			t.Fatalf("the status at height %d is %s, and rests on height %d; expected %s",
				lookup.Height, lookup.Status, lookup.GetAnswerHeight(), expected)
		}
	}
}

// slowHistory advances a clock by readDuration for each position that it reads.
type slowHistory struct {
	ingress.History
	elapsed      *atomic.Int64
	readDuration time.Duration
}

func (h slowHistory) ReadReceipts(ctx context.Context, positions []history.Position) ([]*types.Receipt, error) {
	h.elapsed.Add(int64(len(positions)) * int64(h.readDuration))
	return h.History.ReadReceipts(ctx, positions)
}

func TestPeerLookupRepliesBeforeTheTimeoutOfItsPeer(t *testing.T) {
	const idCount, readDuration = 64, 30 * time.Millisecond
	var elapsed atomic.Int64
	startTime := time.Now()
	f := newFixture(t, apitest.Options{
		WrapHistory:    func(complete ingress.History) ingress.History { return slowHistory{complete, &elapsed, readDuration} },
		GetIngressTime: func() time.Time { return startTime.Add(time.Duration(elapsed.Load())) },
	})
	heights := bytes.Repeat(binary.BigEndian.AppendUint64(nil, idCount), 2)
	request := binary.BigEndian.AppendUint32(append([]byte{0}, heights...), idCount)
	for index := range idCount {
		request = append(request, f.FinalizeBlock(f.signTransfer(strconv.Itoa(index), 1)).Result.IDs[0][:]...)
	}
	answeredCount := binary.BigEndian.Uint32(f.node.Ingress.ServeLookup(request))
	if duration, timeout := time.Duration(elapsed.Load()), f.Genesis.SlotDuration()/2; answeredCount < 2 || duration > timeout {
		t.Fatalf("the reply has %d IDs after %v, expected several within %v", answeredCount, duration, timeout)
	}
}

func TestOneTimeoutDoesNotDiscardTheEarlierReplies(t *testing.T) {
	const idCount = 600 // They fill three replies.
	old := apitest.NewTransfers("old", idCount)
	var hasReplied sync.Map
	f := newIncompleteFixture(t, old, func(validator types.NodeID, reply []byte) []byte {
		// A reply starts with its number of IDs.
		if len(reply) < 4 || binary.BigEndian.Uint32(reply) == 1 {
			return reply // This answers a background probe.
		} else if _, followsReply := hasReplied.LoadOrStore(validator, true); followsReply {
			hasReplied.Delete(validator)
			return nil
		}
		return reply
	})
	query := client.LookupRequest{Member: payer}
	for _, transfer := range old {
		query.IDs = append(query.IDs, transfer.ID)
	}
	lookups, err := f.node.Ingress.Lookup(t.Context(), &query)
	if err != nil || lookups[idCount-1].Status != types.StatusSettled {
		t.Fatalf("the error is %v, expected the outcomes of all IDs", err)
	}
}
