package node

import (
	"cmp"
	"slices"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/consensus"
	"marlowe.example/marrow/internal/replica/consensus/fencing"
	"marlowe.example/marrow/types"
)

// describeFencing returns nil while the next block's rules have no incarnations.
func (n *node) describeFencing(registry *ledger.Registry, state *consensus.Report) *apitypes.Fencing {
	if !registry.NextVersion().Rules().HasIncarnations {
		return nil
	}
	report, set := &state.Fencing, registry.Set
	described := &apitypes.Fencing{
		Standing: string(report.Standing), Incarnation: report.Incarnation.ID, IsRolledBack: report.IsRolledBack,
		DigestStore: n.home.Config.GetDigestStoreKind(), DigestStoreError: report.StoreError,
		LacksPartner:         report.LacksPartner,
		RegisteredStakeRatio: computeStakeRatio(set, report.RegisteredStake),
		CandidateStakeRatio:  computeStakeRatio(set, report.CandidateStake),
		PersistentStakeRatio: computeStakeRatio(set, report.PersistentStake),
		Wait:                 describeFencingWait(set, report),
	}
	if err := n.getTmpfsError(); err != nil && n.persistentStore == nil && report.Standing != fencing.StandingNone {
		described.DigestStoreError = err.Error()
	}
	if state.CanConfirmDisk {
		described.ConfirmationCode = n.getConfirmationCode()
	}
	return described
}

func computeStakeRatio(set *types.ValidatorSet, stake uint64) float64 {
	return float64(stake) / float64(set.TotalStake())
}

func describeFencingWait(set *types.ValidatorSet, report *fencing.Report) *apitypes.FencingWait {
	wait := report.Wait
	if wait == nil {
		return nil
	}
	described := &apitypes.FencingWait{Majority: selectRemedy(set, wait.Candidates, wait.MissingRegisteredStake)}
	if wait.CanMassRestart {
		eligible := slices.Concat(wait.Absent, wait.HalfPairs)
		described.MassRestart = new(selectRemedy(set, eligible, wait.MissingMassRestartStake))
		described.NeedsFirstConfirmation = wait.NeedsFirstConfirmation
	}
	return described
}

// selectRemedy picks the fewest of eligible that hold missingStake.
func selectRemedy(set *types.ValidatorSet, eligible []types.NodeID, missingStake uint64) apitypes.Remedy {
	getStake := func(index types.NodeID) uint64 {
		if validator := set.Find(index); validator != nil {
			return validator.Stake
		}
		return 0
	}
	eligible = slices.SortedStableFunc(slices.Values(eligible), func(left, right types.NodeID) int {
		return cmp.Compare(getStake(right), getStake(left))
	})
	count := 0
	for stake := uint64(0); stake < missingStake && count < len(eligible); count++ {
		stake += getStake(eligible[count])
	}
	remedy := apitypes.Remedy{MissingStakeRatio: computeStakeRatio(set, missingStake), Indexes: eligible[:count]}
	if count > 0 {
		remedy.AlternativeCount = len(eligible) - count
	}
	return remedy
}
