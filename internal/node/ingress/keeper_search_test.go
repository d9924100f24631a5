package ingress_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/node/ingress"
	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestIDsNeedAMajorityOfTheArchiveNodesOrTheMembersNode(t *testing.T) {
	var answering atomic.Pointer[[]types.NodeID]
	answering.Store(new([]types.NodeID))
	f := newIncompleteFixture(t, apitest.NewTransfers("old", 1), func(node types.NodeID, reply []byte) []byte {
		if slices.Contains(*answering.Load(), node) {
			return reply
		}
		return nil
	})
	answering.Store(&[]types.NodeID{1, 2, 3})
	_, err := f.node.Client.Submit(t.Context(), f.signTransfer("new", 1))
	apitest.AssertEqual(
		t,
		"code with two archive nodes and a slashed one",
		client.GetCode(err),
		client.CodeHistoryIncomplete,
	)
	for _, nodes := range [][]types.NodeID{{1, 2, 4}, {0}} {
		answering.Store(&nodes)
		f.assertSubmit("settled | pending", f.signTransfer("old-0", 1), f.signTransfer("new", 1))
	}
}

func TestTwoByzantineArchiveNodesChangeNoAnswer(t *testing.T) {
	noOutcome, pruned := make([]byte, 8), []byte{7: 1, 19: 1}
	for _, falseAnswer := range [][]byte{noOutcome, pruned} {
		peer := (&fixture{Network: apitest.NewNetwork(t, testnet.Config{Stakes: []uint64{9, 9, 9, 9, 9}}), t: t}).addNode(
			apitest.Options{},
		)
		f := peer.addNode(
			apitest.Options{WrapHistory: wrapIncomplete, CallPeer: func(node types.NodeID, request []byte) []byte {
				reply := peer.serveLookup(node, request)
				if node < 2 && reply != nil {
					return append(reply[:4], falseAnswer...)
				}
				return reply
			}},
		)
		f.FinalizeBlock(f.signTransfer("old", 1))
		f.exceedIDRetention()
		f.assertSubmit("settled", f.signTransfer("old", 1))
		f.assertSubmit("pending", f.signTransfer("new", 1))
	}
}

// memberHistory has the old IDs of only one member.
type memberHistory struct {
	ingress.History
	member string
}

func (h memberHistory) FindOutcomes(
	ctx context.Context,
	ids []types.IDDigest,
) ([]history.Position, history.Coverage, error) {
	positions, coverage, err := h.History.FindOutcomes(ctx, ids)
	coverage.MissingIDHeight, coverage.Member, coverage.IsRestArchived = firstIndexedHeight-1, h.member, false
	return positions, coverage, err
}

func (h memberHistory) FindOutcomesWithArchive(
	ctx context.Context,
	ids []types.IDDigest,
) ([]history.Position, history.Coverage, error) {
	return h.FindOutcomes(ctx, ids)
}

// Every peer has only the payer's IDs, so member 1's own node cannot answer for it.
func TestMemberWithoutAKeeperFailsNoOtherTransactionOfTheRequest(t *testing.T) {
	peer := newFixture(
		t,
		apitest.Options{
			WrapHistory: func(complete ingress.History) ingress.History { return memberHistory{complete, payer} },
		},
	)
	f := peer.addNode(apitest.Options{WrapHistory: wrapIncomplete, CallPeer: peer.serveLookup})
	f.FinalizeBlock(f.signTransfer("old", 1))
	f.exceedIDRetention()
	transactions := [][]byte{
		f.signTransfer("old", 1),
		f.SignTransfer(1, 0, "new", 1, f.Genesis.LastEndedSlot(f.Now())),
		f.signTransfer("new", 1),
	}
	results := testnet.Must(f.node.Ingress.Submit(t.Context(), transactions, 0)).Results
	apitest.AssertResults(t, results, "settled | !history_incomplete | pending")
}
