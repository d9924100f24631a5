package voteindex

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"marlowe.example/marrow/types"
)

const expiredHeight, expiryTipHeight = 20, 30

func (b blockVotes) ReadBlockWithoutBody(height uint64) (*types.Block, error) {
	votes, err := b.ReadVotes(height)
	if err != nil {
		return nil, err
	}
	return &types.Block{Header: types.Header{Height: height, SourceRound: height}, Votes: *votes}, nil
}

// newExpiryFixture has blocks that validators 0 to 2 certify. No block records the old late vote of
// validator 3, or the old stray vote of validator 4.
func newExpiryFixture(t *testing.T) (*fixture, blockVotes) {
	f, blocks := newFixture(t, 4), blockVotes{}
	blocks.storeBlocks(1, expiryTipHeight)
	f.mustAddStoredBlocks(blocks, expiryTipHeight)
	f.mustAddVotes(Permitted, newLink(4, 5, 0), 3)
	f.mustAddVotes(Unsolicited, newLink(6, 7, 1), 4)
	requireNoError(t, f.Sync())
	return f, blocks
}

func (f *fixture) mustExpireVotes(blocks blockVotes, height uint64) {
	f.t.Helper()
	isDone, err := f.ExpireVotes(blocks, height)
	if requireNoError(f.t, err); !isDone {
		f.t.Fatalf("the votes below height %d have not expired in one step", height)
	}
}

// requireRetainedVotes shows a conflicting vote for each kind of vote that must outlast the expiry.
func (f *fixture) requireRetainedVotes() {
	f.t.Helper()
	f.mustAddVotes(Recorded, newLink(expiredHeight-1, expiredHeight, 1), 1)
	f.mustAddVotes(Recorded, newLink(4, 5, 1), 3)
	f.mustAddVotes(Recorded, newLink(6, 7, 2), 4)
	f.requireOffenders(1, 3, 4)
}

func (f *fixture) countLoggedVotes() int {
	votes, _, err := f.Votes().ReadVotes(0, math.MaxInt)
	requireNoError(f.t, err)
	return len(votes)
}

func TestExpiryDropsOnlyTheVotesThatOldBlocksRecord(t *testing.T) {
	f, blocks := newExpiryFixture(t)
	_, cursor, err := f.Votes().ReadVotes(math.MaxUint64, 0)
	requireNoError(t, err)
	f.mustExpireVotes(blocks, expiredHeight)
	if count, expected := f.countLoggedVotes(), expiryTipHeight-expiredHeight+3; count != expected {
		t.Fatalf("the log has %d aggregates, expected %d", count, expected)
	}
	next := newLink(expiryTipHeight, expiryTipHeight+1, 0)
	f.mustAddVotes(Permitted, next, 0, 1, 2)
	if votes, _, err := f.Votes().ReadVotes(cursor, 2); err != nil || len(votes) != 1 || votes[0].Link != next {
		t.Fatalf("a cursor from before the expiry gives %v and the error %v, expected the link %v", votes, err, next)
	}
	if count := f.mustAddStoredBlocks(blocks, expiryTipHeight); count != 0 {
		t.Fatalf("%d blocks were indexed again, expected none", count)
	}
	f.mustAddVotes(Recorded, newLink(1, 2, 1), 0)
	f.requireRetainedVotes()

	f.mustExpireVotes(blocks, 1)
	f.mustAddStoredBlocks(blocks, expiryTipHeight)
	f.requireOffenders(0, 1, 3, 4)
}

// listSigners returns count validators that newExpiryFixture does not use.
func listSigners(count int) (signers []types.NodeID) {
	for index := range types.NodeID(count) {
		signers = append(signers, 5+index)
	}
	return signers
}

func TestExpiredCertificatesWaitForABlockAndUseNoEntryPerSignerOrQuota(t *testing.T) {
	f, blocks := newExpiryFixture(t)
	f.mustExpireVotes(blocks, expiredHeight)
	const shownCount = 10
	signers, expectedCount := listSigners(maxSeparateSigners+1), f.countLoggedVotes()+shownCount
	for range 2 {
		for height := uint64(expiredHeight - shownCount); height < expiredHeight; height++ {
			f.mustAddVotes(Unsolicited, blocks[height].Certificates[0].Link, signers...)
		}
	}
	key := signers[0]
	if f.countLoggedVotes() != expectedCount || len(f.strays.charges[key]) > 0 || f.CountStrayVotes(key) != shownCount {
		t.Fatalf("the log has %d aggregates, and key %d has %d charges and %d stray votes, expected %d, 0 and %d",
			f.countLoggedVotes(), key, len(f.strays.charges[key]), f.CountStrayVotes(key), expectedCount, shownCount)
	}
	f.mustExpireVotes(blocks, expiredHeight+1)
	if f.index.validatorsWithVotes.Has(key) {
		t.Fatalf("key %d has its own index entries, expected none", key)
	}
}

func TestExpiredAggregatesAreComparedAlsoAfterARestartAndAnExpiry(t *testing.T) {
	for _, signerCount := range []int{2, maxSeparateSigners + 1} {
		f, blocks := newExpiryFixture(t)
		f.mustExpireVotes(blocks, expiredHeight)
		signers := listSigners(signerCount)
		requireNoError(t, f.AddClientVotes(signVotes(newLink(10, 11, 1), signers...), "client"))
		f.mustExpireVotes(blocks, expiredHeight+1)
		f.reopenFiles()
		f.SetExpiredHeight(blocks, expiredHeight+1)
		requireNoError(t, f.AddClientVotes(signVotes(newLink(10, 11, 2), signers...), "client"))
		f.requireOffenders(signers...)
	}
}

func TestExpirySurvivesAPowerLossAtEveryOperation(t *testing.T) {
	f, blocks := newExpiryFixture(t)
	var clones []*vfs.MemFS
	memory, random := f.memory, rand.New(rand.NewPCG(1, 0))
	cloneDisk := func(errorfs.Op) error {
		partial := vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}
		clones = append(clones, memory.CrashClone(vfs.CrashCloneCfg{}), memory.CrashClone(partial))
		return nil
	}
	f.fs = errorfs.Wrap(memory, errorfs.InjectorFunc(cloneDisk))
	f.mustExpireVotes(blocks, expiredHeight)
	_ = cloneDisk(errorfs.Op{})
	for _, f.memory = range slices.Clone(clones) {
		f.reopenFiles()
		f.mustExpireVotes(blocks, expiredHeight)
		f.requireRetainedVotes()
		if names, _ := f.memory.List(f.directory); len(names) != 4 {
			t.Fatalf("the directory has the files %v, expected those of one generation", names)
		}
	}
}

func TestFullDiskOnlyPostponesExpiry(t *testing.T) {
	f, blocks := newExpiryFixture(t)
	f.fs = errorfs.Wrap(f.memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData || operation.Kind == errorfs.OpFileSync {
			return errors.New("no space left on device")
		}
		return nil
	}))
	for range expiryRetrySteps + 1 {
		if isDone, err := f.ExpireVotes(blocks, expiredHeight); isDone || err != nil {
			t.Fatalf("ExpireVotes returned %v and %v, expected false and no error", isDone, err)
		}
		f.fs = f.memory
	}
	f.mustExpireVotes(blocks, expiredHeight)
	f.requireRetainedVotes()
}
