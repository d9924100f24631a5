package types_test

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func buildLink(source, target uint64, variant byte) types.Link {
	return types.Link{Source: types.Checkpoint{Round: source}, Target: types.Checkpoint{Round: target, Hash: types.Hash{variant}}}
}

func TestFindConflict(t *testing.T) {
	base := buildLink(10, 20, 0)
	for other, expected := range map[types.Link]types.Conflict{
		base:                            types.NoConflict,
		buildLink(10, 20, 1):            types.DoubleVote,
		buildLink(11, 20, 0):            types.DoubleVote,
		buildLink(11, 19, 0):            types.SurroundVote,
		buildLink(0, math.MaxUint64, 0): types.SurroundVote,
		buildLink(10, 19, 0):            types.NoConflict,
		buildLink(10, 21, 0):            types.NoConflict,
		buildLink(15, 25, 0):            types.NoConflict,
		buildLink(20, 21, 0):            types.NoConflict,
	} {
		if forward, backward := types.FindConflict(base, other), types.FindConflict(other, base); forward != expected || backward != expected {
			t.Errorf("%v and %v: got %q and %q, expected %q", base, other, forward, backward, expected)
		}
	}
}

func TestExactlyTwoThirdsIsAQuorum(t *testing.T) {
	for _, third := range []uint64{1, 1000, math.MaxUint64 / 3} {
		set := testnet.Must(types.NewValidatorSet(0, []types.Validator{{Index: 0, Stake: third}, {Index: 5, Stake: 2 * third}}))
		if !set.IsQuorum(2*third) || set.IsQuorum(2*third-1) || set.ExceedsThird(third) || !set.ExceedsThird(third+1) || !set.ReachesThird(third) {
			t.Errorf("thresholds are wrong for total stake %d", set.TotalStake())
		}
	}
}

func TestValidatorChangesLeadToTheNextSet(t *testing.T) {
	set := testnet.Must(types.NewValidatorSet(3, []types.Validator{{Index: 0, Stake: 1}, {Index: 1, Stake: 2}, {Index: 4, Stake: 3}}))
	next := testnet.Must(types.NewValidatorSet(4, []types.Validator{{Index: 0, Stake: 1}, {Index: 4, Stake: 9}, {Index: 7, Stake: 5}}))
	changes := set.ListChanges(next)
	if applied, err := set.ApplyChanges(changes); err != nil || applied.Hash() != next.Hash() || len(changes) != 3 {
		t.Fatalf("changes %v gave error %v or another set", changes, err)
	}
	if _, err := set.ApplyChanges(append(changes, types.Validator{Index: 9})); err == nil {
		t.Fatal("a change with no effect was accepted")
	}
}

func TestJustificationAcceptsOnlyAnUnbrokenPath(t *testing.T) {
	network := testnet.New(testnet.Config{Stakes: []uint64{1000, 999, 1, 1000}})
	header := types.Header{Height: 2, View: 5, SourceRound: 7, ParentHash: types.Hash{1}}
	parent, sibling := types.Checkpoint{Round: 7, Hash: header.ParentHash}, types.Checkpoint{Round: 12, Hash: types.Hash{2}}
	inRound := func(round uint64) types.Checkpoint { return types.Checkpoint{Round: round, Hash: header.Hash()} }
	quorum := []types.NodeID{0, 1, 2}
	for name, test := range map[string]struct {
		path    []types.Checkpoint
		signers []types.NodeID
		isValid bool
	}{
		"one view":          {[]types.Checkpoint{parent, inRound(10), inRound(11)}, quorum, true},
		"proposed again":    {[]types.Checkpoint{parent, inRound(10), inRound(14), inRound(15)}, quorum, true},
		"one unit less":     {[]types.Checkpoint{parent, inRound(10), inRound(11)}, quorum[:2], false},
		"only justified":    {[]types.Checkpoint{parent, inRound(10)}, quorum, false},
		"not justified":     {[]types.Checkpoint{inRound(10), inRound(11)}, quorum, false},
		"another view":      {[]types.Checkpoint{parent, inRound(12), inRound(13)}, quorum, false},
		"skipped round":     {[]types.Checkpoint{parent, inRound(10), inRound(13)}, quorum, false},
		"through a sibling": {[]types.Checkpoint{parent, inRound(10), sibling, inRound(14), inRound(15)}, quorum, false},
		"into another era":  {[]types.Checkpoint{parent, inRound(10), inRound(types.RoundsPerEra + 4), inRound(types.RoundsPerEra + 5)}, quorum, false},
	} {
		justification := types.Justification{Header: header}
		for index, target := range test.path[1:] {
			justification.Certificates = append(justification.Certificates, network.SignVotes(types.Link{Source: test.path[index], Target: target}, test.signers...))
		}
		if err := justification.VerifyFinality(network.Scheme, network.GenesisHash, network.Genesis.ValidatorSet()); (err == nil) != test.isValid {
			t.Errorf("%s: got error %v", name, err)
		}
	}
}

func TestBitmapOperationsAreCanonical(t *testing.T) {
	left, right := types.NewBitmap(0, 9, 700), types.NewBitmap(9, 10)
	for _, test := range []struct {
		actual   types.Bitmap
		expected []types.NodeID
	}{
		{right.Union(left), []types.NodeID{0, 9, 10, 700}},
		{left.Intersect(right), []types.NodeID{9}},
		{right.Subtract(left), []types.NodeID{10}},
		{left.Subtract(left), nil},
	} {
		if !slices.Equal(slices.Collect(test.actual.All()), test.expected) || test.actual.Validate() != nil || test.actual.Count() != len(test.expected) {
			t.Errorf("got bitmap %x, expected indexes %v", test.actual, test.expected)
		}
	}
}

func FuzzBlockEncodingIsCanonical(f *testing.F) {
	evidence := testnet.New(testnet.Config{}).SignDoubleVote(4, 1)
	f.Add(codec.Encode(&types.Block{Votes: types.Votes{Evidence: []types.Evidence{evidence}}, Batches: [][]byte{{1, 2}}}))
	f.Add([]byte{0xff})
	f.Fuzz(func(t *testing.T, input []byte) {
		var block types.Block
		if codec.Decode(input, &block) == nil && !bytes.Equal(codec.Encode(&block), input) {
			t.Fatal("a decoded block has another encoding")
		}
	})
}
