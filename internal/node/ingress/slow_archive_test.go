package ingress_test

import (
	"context"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/node/ingress"
	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/types"
)

// slowArchiveHistory has the IDs that its disk lacks in an archive, whose search takes searchDuration.
type slowArchiveHistory struct {
	incompleteHistory
	searchDuration time.Duration
}

func (h slowArchiveHistory) FindOutcomes(ctx context.Context, ids []types.IDDigest) ([]history.Position, history.Coverage, error) {
	positions, coverage, err := h.incompleteHistory.FindOutcomes(ctx, ids)
	coverage.IsRestArchived = true
	return positions, coverage, err
}

func (h slowArchiveHistory) FindOutcomesWithArchive(ctx context.Context, ids []types.IDDigest) ([]history.Position, history.Coverage, error) {
	select {
	case <-ctx.Done():
		return nil, history.Coverage{}, ctx.Err()
	case <-time.After(h.searchDuration):
		return h.History.FindOutcomesWithArchive(ctx, ids)
	}
}

func TestSlowArchiveLeavesAnAnswerWithinTheAttemptTimeout(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		searchDuration time.Duration
		hasPeers       bool
	}{"from the peers": {time.Hour, true}, "from the archive": {4 * time.Second, false}} {
		t.Run(name, func(t *testing.T) {
			peer := newFixture(t, apitest.Options{})
			f := peer.addNode(apitest.Options{
				WrapHistory: func(complete ingress.History) ingress.History {
					return slowArchiveHistory{incompleteHistory{complete}, scenario.searchDuration}
				},
				CallPeer: func(validator types.NodeID, request []byte) []byte {
					if !scenario.hasPeers {
						return nil
					}
					return peer.serveLookup(validator, request)
				},
			})
			f.FinalizeBlock(f.signTransfer("old", 1))
			f.exceedIDRetention()
			singleAttempt := f.NewClient(client.Config{URLs: []string{f.node.URL}, MaxAttempts: 1})
			if lookup, err := singleAttempt.GetOutcome(t.Context(), payer, "old"); err != nil || lookup.Status != types.StatusSettled {
				t.Errorf("lookup is %+v with error %v, expected the status settled", lookup, err)
			}
		})
	}
}
