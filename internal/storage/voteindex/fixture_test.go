package voteindex

import (
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/base/crypto/bls/blstest"
	"marlowe.example/marrow/types"
)

const testKeyCount = 200

var (
	testGenesisHash = types.Hash{1}
	testScheme      = blstest.NewScheme()
	discardLogger   = slog.New(slog.DiscardHandler)
	testKeys        = listTestKeys()
)

// reporter is the part of testing.TB that rapid.T implements too.
type reporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func requireNoError(t reporter, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func listTestKeys() (keys types.RegisteredKeys) {
	for seed := range uint64(testKeyCount) {
		keys = append(keys, blstest.NewSigner(seed).PublicKey())
	}
	return keys
}

func acceptAnyKey(types.NodeID) bool { return true }

// newLink returns a link. Links with the same rounds differ by variant.
func newLink(source, target uint64, variant byte) types.Link {
	link := types.Link{Source: types.Checkpoint{Round: source}, Target: types.Checkpoint{Round: target, Hash: types.Hash{variant}}}
	binary.BigEndian.PutUint64(link.Target.Hash[1:], target)
	return link
}

func signVotes(link types.Link, signers ...types.NodeID) types.Aggregate {
	votes := types.Aggregate{Link: link, Multisignature: types.Multisignature{Signers: types.NewBitmap(signers...)}}
	var shares []bls.Share
	for signer := range votes.Signers.All() {
		shares = append(shares, blstest.NewSigner(uint64(signer)).Sign(link.VoteMessage(testGenesisHash)))
	}
	votes.Signature, _ = testScheme.Aggregate(shares)
	return votes
}

// fixture is a slasher on a file system that can lose unsynced writes.
type fixture struct {
	*Slasher
	t      reporter
	memory *vfs.MemFS
}

func newFixture(t reporter, checkpointInterval int) *fixture {
	f := &fixture{Slasher: &Slasher{checkpointInterval: checkpointInterval}, t: t, memory: vfs.NewCrashableMem()}
	f.reopenFiles()
	return f
}

// reopenFiles is a restart that keeps unsynced writes.
func (f *fixture) reopenFiles() {
	f.t.Helper()
	opened, err := Open(f.memory, "/data/slasher", testScheme, discardLogger, acceptAnyKey)
	requireNoError(f.t, err)
	opened.checkpointInterval = f.checkpointInterval
	f.Slasher = opened
}

func (f *fixture) simulatePowerLoss() {
	f.memory = f.memory.CrashClone(vfs.CrashCloneCfg{})
	f.reopenFiles()
}

func (f *fixture) mustAddVotes(origin Origin, link types.Link, signers ...types.NodeID) {
	f.t.Helper()
	requireNoError(f.t, f.AddVotes(signVotes(link, signers...), origin))
}

// mustCommit returns what is pending, after verifying all its evidence.
func (f *fixture) mustCommit() *Pending {
	f.t.Helper()
	pending, err := f.CommitPending()
	requireNoError(f.t, err)
	var proven types.Bitmap
	for _, evidence := range pending.Evidence {
		checks, err := evidence.BuildChecks(testGenesisHash, testKeys)
		if err != nil || !testScheme.Verify(checks...) {
			f.t.Fatalf("evidence for %v and %v is invalid: %v", evidence.First.Link, evidence.Second.Link, err)
		}
		proven = proven.Union(evidence.Offenders())
	}
	if !IsSubset(pending.Offenders, proven) {
		f.t.Fatalf("offenders are %x, but the evidence convicts %x", pending.Offenders, proven)
	}
	return pending
}

func (f *fixture) requireOffenders(expected ...types.NodeID) {
	f.t.Helper()
	if actual := slices.Collect(f.mustCommit().Offenders.All()); !slices.Equal(actual, expected) {
		f.t.Fatalf("offenders are %v, expected %v", actual, expected)
	}
}

// blockVotes is a VoteSource.
type blockVotes map[uint64]*types.Votes

func (b blockVotes) ReadVotes(height uint64) (*types.Votes, error) {
	if b[height] == nil {
		return nil, errors.New("block is not stored")
	}
	return b[height], nil
}

// storeBlocks adds blocks in which validators 0 to 2 certify height-1 -> height.
func (b blockVotes) storeBlocks(firstHeight, lastHeight uint64) {
	for height := firstHeight; height <= lastHeight; height++ {
		b[height] = &types.Votes{Certificates: []types.Aggregate{signVotes(newLink(height-1, height, 0), 0, 1, 2)}}
	}
}

func (f *fixture) mustAddStoredBlocks(blocks blockVotes, tipHeight uint64) int {
	blockCount, err := f.AddStoredBlocks(blocks, tipHeight, len(blocks)+1)
	requireNoError(f.t, err)
	return blockCount
}

func (f *fixture) rewriteFile(name string, transform func([]byte) []byte) {
	file, err := f.memory.Open(f.getPath(name))
	requireNoError(f.t, err)
	content, err := io.ReadAll(file)
	requireNoError(f.t, errors.Join(err, file.Close()))
	file, err = f.memory.Create(f.getPath(name), vfs.WriteCategoryUnspecified)
	requireNoError(f.t, err)
	_, err = file.Write(transform(content))
	requireNoError(f.t, errors.Join(err, file.Close()))
}
