package signer

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// headerStore holds any tree of blocks. finalized need not be among their ancestors.
type headerStore struct {
	held      map[types.Hash]*types.Header
	finalized map[uint64]*types.Header
}

func newHeaderStore() *headerStore {
	return &headerStore{map[types.Hash]*types.Header{}, map[uint64]*types.Header{}}
}

func requireHeader(header *types.Header) (*types.Header, error) {
	if header == nil {
		return nil, blockstore.ErrNotFound
	}
	return header, nil
}

func (s *headerStore) ReadHeldHeader(hash types.Hash) (*types.Header, error) {
	return requireHeader(s.held[hash])
}

func (s *headerStore) ReadHeader(height uint64) (*types.Header, error) {
	return requireHeader(s.finalized[height])
}

// addBlocks returns the last of count new descendants of parent.
func (s *headerStore) addBlocks(parent *types.Header, count int, endsEra bool) *types.Header {
	for index := range count {
		parent = &types.Header{
			Height: parent.Height + 1, Slot: uint64(len(s.held)+len(s.finalized)) + 1, View: types.FirstView(parent.NextEra()),
			ParentHash: parent.Hash(), EndsEra: endsEra && index == count-1,
		}
		s.held[parent.Hash()] = parent
	}
	return parent
}

// finalityVoter restarts its signer before each vote, and always uses a higher round.
type finalityVoter struct {
	*headerStore
	disk  vfs.FS
	round uint64
}

func newFinalityVoter() *finalityVoter {
	return &finalityVoter{headerStore: newHeaderStore(), disk: vfs.NewMem()}
}

func (v *finalityVoter) signsFinality(header *types.Header) bool {
	config := newConfig(v.disk, nil)
	config.Headers = v.headerStore
	s, _, err := Open(config)
	defer testnet.Must(s, err).Close()
	v.round += 2
	link := types.NewFinalizingLink(types.Checkpoint{Round: v.round, Hash: header.Hash()})
	return testnet.Must(s.Sign(Request{Vote: link})).Vote != nil
}

// Claim 2: no fork report can name the signer, whatever blocks it is shown.
func TestFinalizingVotesNeverYieldConflictingProofs(t *testing.T) {
	testnet.SeedPropertyTests()
	rapid.Check(t, func(t *rapid.T) {
		v, blocks := newFinalityVoter(), []*types.Header{{}}
		var proofs []*types.FinalityProof
		var last *types.Header
		for range 8 {
			parent := rapid.SampledFrom(blocks).Draw(t, "parent")
			header := v.addBlocks(parent, rapid.SampledFrom([]int{1, 1, 2, 3, 64, 65, 66, 67}).Draw(t, "count"), rapid.IntRange(0, 4).Draw(t, "era") == 4)
			blocks = append(blocks, header)
			if !v.signsFinality(header) {
				if last == nil || parent == last {
					t.Fatalf("block %d descends from the last vote, and was refused", header.Height)
				}
				continue
			}
			last = header
			proof := &types.FinalityProof{Justification: types.Justification{Header: *header}}
			for earlier := proofs; len(proof.Ancestors) <= types.MaxProofAncestors; {
				for _, other := range earlier {
					if other.ConflictsWith(proof) {
						t.Fatalf("votes for blocks %d and %d give conflicting proofs", other.Header.Height, header.Height)
					}
				}
				proofs = append(proofs, proof)
				ancestor := v.held[proof.ProvenHeader().ParentHash]
				if ancestor == nil {
					break
				}
				proof = &types.FinalityProof{Ancestors: append([]types.Header{*ancestor}, proof.Ancestors...), Justification: proof.Justification}
			}
		}
	})
}

func TestFinalizingVoteNeedsAProvenDescendant(t *testing.T) {
	genesis := new(types.Header)
	for name, test := range map[string]struct {
		buildBlock func(s *headerStore, voted *types.Header) *types.Header
		isSigned   bool
	}{
		"same block": {func(_ *headerStore, voted *types.Header) *types.Header { return voted }, true},
		"sibling": {func(s *headerStore, voted *types.Header) *types.Header {
			return s.addBlocks(s.held[voted.ParentHash], 1, false)
		}, false},
		"parent": {func(s *headerStore, voted *types.Header) *types.Header { return s.held[voted.ParentHash] }, false},
		"other branch at the largest distance": {func(s *headerStore, _ *types.Header) *types.Header {
			return s.addBlocks(genesis, 2+types.MaxConflictDistance, false)
		}, false},
		"finalized ancestor": {func(s *headerStore, voted *types.Header) *types.Header {
			s.finalized[3] = s.addBlocks(voted, 1, false)
			delete(s.held, s.finalized[3].Hash())
			return s.addBlocks(s.finalized[3], 1, false)
		}, true},
		"finalized block that is no ancestor": {func(s *headerStore, voted *types.Header) *types.Header {
			s.finalized[3] = s.addBlocks(voted, 1, false)
			return s.addBlocks(&types.Header{Height: 3}, 1, false)
		}, false},
		"snapshot without a backfill": {func(s *headerStore, _ *types.Header) *types.Header {
			return s.addBlocks(&types.Header{Height: 2 + types.MaxConflictDistance}, 1, false)
		}, true},
	} {
		v := newFinalityVoter()
		voted := v.addBlocks(genesis, 2, false)
		if !v.signsFinality(voted) || v.signsFinality(test.buildBlock(v.headerStore, voted)) != test.isSigned {
			t.Errorf("%s: expected isSigned %t", name, test.isSigned)
		}
	}
}

func TestNoFinalizingVoteFollowsTheEndOfItsEra(t *testing.T) {
	v := newFinalityVoter()
	if !v.signsFinality(v.addBlocks(new(types.Header), 1, true)) || v.signsFinality(v.addBlocks(&types.Header{Height: 1000}, 1, false)) {
		t.Error("expected a vote for the last block of era 0, and none for a higher block of era 0")
	}
}
