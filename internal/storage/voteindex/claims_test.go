package voteindex

import (
	"math/rand/v2"
	"slices"
	"testing"

	"marlowe.example/marrow/types"
)

func newClaim(holder types.NodeID, source, target uint64, signer types.NodeID) Claim {
	link := types.Link{Source: types.Checkpoint{Round: source}, Target: types.Checkpoint{Round: target}}
	return Claim{holder, &types.Aggregate{Link: link, Multisignature: types.Multisignature{Signers: types.NewBitmap(signer)}}}
}

func TestClaimTableAgreesWithAPairwiseComparison(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var table ClaimTable
		var added []Claim
		for range 100 {
			source := random.Uint64N(60)
			claim := newClaim(types.NodeID(random.IntN(4)), source, source+1+random.Uint64N(4), types.NodeID(random.IntN(2)))
			var expected, actual types.Bitmap
			for _, other := range added {
				if HasOverlap(other.Votes.Signers, claim.Votes.Signers) && types.FindConflict(other.Votes.Link, claim.Votes.Link) != types.NoConflict {
					expected.Add(other.Holder)
				}
			}
			for _, other := range table.ListConflicts(claim.Votes) {
				actual.Add(other.Holder)
			}
			if hasConflict := table.AddClaim(claim); hasConflict != (len(expected) > 0) || !slices.Equal(actual, expected) {
				t.Fatalf("seed %d: AddClaim returned %v with holders %v, expected holders %v", seed, hasConflict, actual, expected)
			} else if !hasConflict {
				added = append(added, claim)
			}
			if random.IntN(30) == 0 {
				table.RemoveHolder(claim.Holder)
				added = slices.DeleteFunc(added, func(other Claim) bool { return other.Holder == claim.Holder })
			}
		}
	}
}

func TestFloodOfClaimsEvictsOnlyItsOwn(t *testing.T) {
	var table ClaimTable
	table.AddClaim(newClaim(1, 1, 3, 0))
	for round := range uint64(maxClaims + 10) {
		table.AddClaim(newClaim(2, 10+round, 11+round, 0))
	}
	if table.entryCount != maxClaims || !table.AddClaim(newClaim(3, 2, 3, 0)) || table.AddClaim(newClaim(3, 9, 11, 0)) {
		t.Errorf("table has %d entries, expected %d with holder 1's claim and without holder 2's oldest", table.entryCount, maxClaims)
	}
}
