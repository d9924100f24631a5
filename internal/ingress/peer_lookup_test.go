package ingress_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/api/apitest"
	"marlowe.example/marrow/internal/history"
	"marlowe.example/marrow/internal/ingress"
	"marlowe.example/marrow/internal/store"
	"marlowe.example/marrow/internal/testnet"
	"marlowe.example/marrow/types"
)

// firstIndexedHeight is where the history of a node that synced from a snapshot starts.
const firstIndexedHeight = 3

type incompleteHistory struct {
	ingress.History
	prunedHeight uint64
}

func wrapIncomplete(complete ingress.History) ingress.History { return incompleteHistory{complete, 0} }

func (h incompleteHistory) FindOutcomes(ids []types.IDDigest) ([]history.Position, history.Coverage, error) {
	positions, coverage, err := h.History.FindOutcomes(ids)
	for index := range positions {
		if positions[index].Height < firstIndexedHeight {
			positions[index] = history.Position{}
		}
	}
	coverage.FirstHeight, coverage.PrunedHeight = firstIndexedHeight, h.prunedHeight
	return positions, coverage, err
}

// newIncompleteFixture returns a node that lacks the outcomes of transfers, which
// are in era 1. editReply changes its peer's replies.
func newIncompleteFixture(t *testing.T, transfers []types.Transfer, editReply func([]byte) []byte) *fixture {
	peer := newFixture(t, apitest.Options{})
	f := peer.addNode(apitest.Options{WrapHistory: wrapIncomplete, CallPeer: func(request []byte) []byte { return editReply(peer.node.Ingress.ServeLookup(request)) }})
	f.FinalizeBlockAfter(0, []types.Evidence{f.SignDoubleVote(9, 3)})
	f.FinalizeBlock(f.SignWithLifetime(time.Minute, transfers...))
	f.exceedIDRetention()
	return f
}

func TestIncompleteHistoryUsesPeersReceipts(t *testing.T) {
	var callCount atomic.Int32
	old := apitest.NewTransfers("old", 300)
	f := newIncompleteFixture(t, old, func(reply []byte) []byte {
		if callCount.Add(1)%2 == 1 {
			return nil
		}
		return reply
	})
	f.assertSubmit(strings.Repeat("settled ", len(old))+"| id_conflict | pending", f.SignWithLifetime(time.Minute, old...), f.signTransfer("old-7", 2), f.signTransfer("new", 1))
	f.assertStatus("old-299", time.Time{}, types.StatusSettled)
	f.FinalizeBlock()
	apitest.AssertEqual(t, "paid amount", f.GetPaidAmount(), 301)
}

func TestUnusablePeerReplyAdmitsNothing(t *testing.T) {
	for name, editReply := range map[string]func([]byte) []byte{
		"forged receipt": func(reply []byte) []byte { return bytes.Replace(reply, []byte(`"0.01"`), []byte(`"0.02"`), 1) },
		"no reply":       func([]byte) []byte { return nil },
		"no progress":    func([]byte) []byte { return make([]byte, 8) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newIncompleteFixture(t, apitest.NewTransfers("old", 1), editReply)
			_, err := f.node.Client.Submit(t.Context(), f.signTransfer("old-0", 2))
			apitest.AssertEqual(t, "code", client.GetCode(err), client.CodeHistoryIncomplete)
			apitest.AssertEqual(t, "forwarded count", f.CountForwarded(), 0)
		})
	}
}

func TestSecondPeerCorrectsOmittedReceipt(t *testing.T) {
	var hasOmitted atomic.Bool
	f := newIncompleteFixture(t, apitest.NewTransfers("old", 1), func(reply []byte) []byte {
		if !hasOmitted.Swap(true) {
			return append(reply[:4], 0, 0, 0, 0)
		}
		return reply
	})
	f.assertSubmit("settled", f.signTransfer("old-0", 1))
}

func TestPeerWithIncompleteHistoryDoesNotAnswer(t *testing.T) {
	var f *fixture
	f = newFixture(t, apitest.Options{WrapHistory: wrapIncomplete, CallPeer: func(request []byte) []byte { return f.node.Ingress.ServeLookup(request) }})
	f.FinalizeBlock(f.signTransfer("a", 1))
	f.exceedIDRetention()
	_, err := f.node.Client.Submit(t.Context(), f.signTransfer("a", 1))
	apitest.AssertEqual(t, "code", client.GetCode(err), client.CodeHistoryIncomplete)
}

func TestPrunedOutcomeIsNotReportedAsExpired(t *testing.T) {
	f := newFixture(t, apitest.Options{WrapHistory: func(complete ingress.History) ingress.History {
		return incompleteHistory{complete, firstIndexedHeight - 1}
	}})
	settled, expiry := f.signTransfer("a", 1), f.Now().Add(time.Minute)
	f.FinalizeBlock(settled)
	f.exceedIDRetention()
	results, err := f.node.Client.Submit(t.Context(), settled, f.SignWithLifetime(-time.Second, apitest.NewTransfer("b", 1)))
	apitest.AssertEqual(t, "code", client.GetCode(err), client.CodePruned)
	apitest.AssertResults(t, results, "unknown | expired")
	f.assertStatus("a", expiry, types.StatusUnknown)
}

// FuzzPeerLookup uses its input as a peer's request and as a peer's reply.
func FuzzPeerLookup(f *testing.F) {
	network := apitest.NewNetwork(f, testnet.Config{})
	peer := network.AddNode(apitest.Options{})
	callPeer := func(request []byte) []byte {
		f.Add(request)
		f.Add(peer.Ingress.ServeLookup(request))
		return peer.Ingress.ServeLookup(request)
	}
	node := network.AddNode(apitest.Options{WrapHistory: wrapIncomplete, CallPeer: func(request []byte) []byte { return callPeer(request) }})
	network.FinalizeBlock(network.SignWithLifetime(time.Minute, apitest.NewTransfer("a", 1)))
	network.FinalizeBlock()
	query := &client.LookupRequest{Member: payer, IDs: []string{"a"}}
	testnet.Must(node.Ingress.Lookup(f.Context(), query))
	f.Fuzz(func(t *testing.T, message []byte) {
		peer.Ingress.ServeLookup(message)
		callPeer = func([]byte) []byte { return message }
		if lookups, err := node.Ingress.Lookup(t.Context(), query); err == nil && lookups[0].Receipt != nil {
			apitest.AssertEqual(t, "amount", lookups[0].Receipt.Amount, "0.01")
			apitest.AssertEqual(t, "status", lookups[0].Status, types.StatusSettled)
		}
	})
}

// repeatedHistory has a second outcome of every ID in its newest block.
type repeatedHistory struct{ ingress.History }

func (h repeatedHistory) FindOutcomes(ids []types.IDDigest) ([]history.Position, history.Coverage, error) {
	_, coverage, err := wrapIncomplete(h.History).FindOutcomes(ids)
	return slices.Repeat([]history.Position{{Height: coverage.Height}}, len(ids)), coverage, err
}

// A faulty leader can include an ID again after execution has forgotten it.
func TestIncompleteHistoryReturnsTheFirstOfTwoOutcomes(t *testing.T) {
	peer := newFixture(t, apitest.Options{})
	f := peer.addNode(apitest.Options{CallPeer: peer.node.Ingress.ServeLookup, WrapHistory: func(complete ingress.History) ingress.History { return repeatedHistory{complete} }})
	f.FinalizeBlock(f.signTransfer("old-0", 1))
	f.exceedIDRetention()
	f.FinalizeBlock(f.signTransfer("old-0", 2*testnet.DefaultBalance))
	f.assertStatus("old-0", time.Time{}, types.StatusSettled)
	f.assertSubmit("settled", f.signTransfer("old-0", 1))
}

// After a snapshot sync, the header at the pruned height is the last that backfill needs.
func TestIncompleteHistoryNeedsNoHeaderAtThePrunedHeight(t *testing.T) {
	peer := newFixture(t, apitest.Options{})
	var index ingress.History
	node := peer.AddNode(apitest.Options{CallPeer: peer.node.Ingress.ServeLookup, WrapHistory: func(complete ingress.History) ingress.History {
		index = incompleteHistory{complete, 1}
		return index
	}})
	peer.FinalizeBlock()
	peer.FinalizeBlock(peer.signTransfer("a", 1))
	emptyStore := testnet.Must(store.Open(vfs.NewMem(), "blocks", peer.Genesis))
	in := ingress.New(ingress.Config{Genesis: peer.Genesis, Scheme: peer.Scheme, History: index, Store: emptyStore, Node: node, Now: peer.Now})
	lookups, err := in.Lookup(t.Context(), &client.LookupRequest{Member: payer, IDs: []string{"a"}})
	apitest.AssertEqual(t, "error", err, nil)
	apitest.AssertEqual(t, "status", lookups[0].Status, types.StatusSettled)
}

// countingHistory counts the IDs passed to FindOutcomes, which reads a batch for each outcome.
type countingHistory struct {
	ingress.History
	outcomeCount *atomic.Int64
}

func (h countingHistory) FindOutcomes(ids []types.IDDigest) ([]history.Position, history.Coverage, error) {
	h.outcomeCount.Add(int64(len(ids)))
	return h.History.FindOutcomes(ids)
}

func TestPeerLookupStopsReadingOnceItsReplyIsFull(t *testing.T) {
	const idCount, maxOutcomeCount = 8192, 512
	var outcomeCount atomic.Int64
	f := newFixture(t, apitest.Options{WrapHistory: func(complete ingress.History) ingress.History { return countingHistory{complete, &outcomeCount} }})
	digest := f.FinalizeBlock(f.signTransfer("a", 1)).Result.IDs[0]
	request := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, 1), idCount)
	reply := f.node.Ingress.ServeLookup(append(request, bytes.Repeat(digest[:], idCount)...))
	if count := outcomeCount.Load(); reply == nil || count > maxOutcomeCount {
		t.Fatalf("reply of %d bytes cost %d reads, expected a reply and at most %d", len(reply), count, maxOutcomeCount)
	}
}
