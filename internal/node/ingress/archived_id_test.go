package ingress

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/types"
)

var (
	archivedID        = types.NewIDDigest("acme", "archived")
	errLookupFinished = errors.New("the lookup has finished")
)

// hungArchive blocks the lookups of archivedID until release is closed.
type hungArchive struct {
	History
	release chan struct{}
}

func (hungArchive) PeekCoverage() history.Coverage { return history.Coverage{PrunedHeight: 1} }

func (hungArchive) MatchArchivedIDs(ids []types.IDDigest) []int {
	if index := slices.Index(ids, archivedID); index >= 0 {
		return []int{index}
	}
	return nil
}

func (h hungArchive) FindOutcomes(_ context.Context, ids []types.IDDigest) ([]history.Position, history.Coverage, error) {
	if slices.Contains(ids, archivedID) {
		<-h.release
	}
	return nil, history.Coverage{}, errLookupFinished
}

func TestHungArchiveDelaysOnlyTheSubmissionThatNeedsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		index := hungArchive{release: make(chan struct{})}
		defer close(index.release)
		in := &Ingress{config: Config{History: index}, queue: newAdmissionQueue(time.Minute)}
		var submissions group
		for _, digest := range []types.IDDigest{{1}, archivedID, {2}} {
			s := &submission{transactions: make([]transaction, 1), admitted: make(chan error, 1)}
			s.items = []item{{transaction: &s.transactions[0], digest: digest}}
			submissions = append(submissions, s)
		}
		go in.admitGroup(context.Background(), submissions, nil)
		synctest.Wait()
		for _, s := range submissions {
			if isFinished, isArchived := len(s.admitted) > 0, s.items[0].digest == archivedID; isFinished == isArchived {
				t.Errorf("the admission of ID %x has finished: %t", s.items[0].digest, isFinished)
			}
		}
	})
}

func TestOnlyAnIDOfThePredecessorIsReportedAsInherited(t *testing.T) {
	for height, expected := range map[uint64]bool{0: true, 1: false} {
		if actual := newPrunedProblem("rent", height).IsInherited; actual != expected {
			t.Errorf("IsInherited is %v for height %d, expected %v", actual, height, expected)
		}
	}
}
