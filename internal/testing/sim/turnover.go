package sim

import (
	"slices"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

// turnoverTimeout bounds the replacement of all founders once the faults have ended.
const turnoverTimeout = 200 * Slot

// activationTimeoutBlocks exceeds the interval between the attempts of a pending validator.
const activationTimeoutBlocks = 40

// turnover replaces every founder in turn during a random run, and then stops their hosts.
type turnover struct {
	*scenario
	remaining []types.NodeID
	isDone    bool
	// lacksBudget is set while the fault budget allows no replacement, for example because every key is paired.
	lacksBudget bool
}

func (s *scenario) startTurnover() *turnover {
	t := &turnover{scenario: s, remaining: slices.Collect(s.drawNodes(1).All())}
	s.Schedule(s.drawDuration(s.faultsEndAt/4), t.replaceNext)
	return t
}

// callWhen polls condition, and calls action once it holds.
func (t *turnover) callWhen(condition func() bool, action func()) {
	if condition() {
		action()
	} else {
		t.Schedule(tickInterval, func() { t.callWhen(condition, action) })
	}
}

func (t *turnover) replaceNext() {
	if len(t.remaining) == 0 {
		t.stopFounders()
		return
	}
	successor := types.NodeID(len(t.Signers))
	var index int
	t.callWhen(func() bool {
		index = slices.IndexFunc(t.remaining, t.tryReserveBudget)
		t.lacksBudget = index < 0
		return !t.lacksBudget
	}, func() {
		founder := t.remaining[index]
		t.remaining = slices.Delete(t.remaining, index, index+1)
		if registration := t.NewRegistration("", t.config.Stakes[founder]); t.config.Byzantine.Has(founder) || t.drawBool(0.5) {
			t.registerAndWithdraw(founder, successor, registration)
		} else {
			registration.Kind, registration.Node, registration.Amount = types.OperationReplaceVoteKey, founder, 0
			t.SubmitOperation(int(founder), registration)
			t.awaitReplacement(founder, successor)
		}
		t.AddHost(successor).Start()
	})
}

// tryReserveBudget reports whether the fault budget allows the replacement of founder now.
func (t *turnover) tryReserveBudget(founder types.NodeID) bool {
	bounds := append(slices.Clone(t.bounds), stakeRange{high: t.config.Stakes[founder]})
	bounds[founder].low = 0
	return t.trySetBounds(bounds)
}

// registerAndWithdraw has all members approve the stake of both validators first.
func (t *turnover) registerAndWithdraw(founder, successor types.NodeID, registration *types.Operation) {
	proposal := types.Proposal{Kind: types.ProposalApproveStake, Member: t.Genesis.Validators[founder].Member, Value: 2 * registration.Amount}
	number := len(t.Registry().Proposals) + 1
	t.SubmitOperation(int(t.findCorrectFounder()), &types.Operation{Kind: types.OperationCreateProposal, Proposal: proposal})
	t.callWhen(func() bool { return len(t.Registry().Proposals) == number }, func() {
		for memberIndex := range t.MemberKeys {
			t.SubmitOperation(memberIndex, &types.Operation{
				Kind: types.OperationApproveProposal, ProposalNumber: uint64(number), Proposal: proposal,
			})
		}
	})
	t.callWhen(func() bool {
		return len(t.Registry().Proposals) == number && t.Registry().Proposals[number-1].Status == ledger.ProposalEnacted
	}, func() {
		t.SubmitOperation(int(founder), new(*registration))
		retryHeight := t.Height() + activationTimeoutBlocks
		t.callWhen(func() bool { return t.Registry().Set.Find(successor) != nil || t.Height() >= retryHeight }, func() {
			if t.Registry().Set.Find(successor) == nil {
				// A penalty since the approval can have raised the member's share above it.
				t.registerAndWithdraw(founder, successor, registration)
			} else {
				t.SubmitOperation(int(founder), &types.Operation{Kind: types.OperationWithdraw, Node: founder})
				t.awaitReplacement(founder, successor)
			}
		})
	})
}

func (t *turnover) findCorrectFounder() types.NodeID { return t.listHosts((*Host).isCorrect)[0].Node }

// awaitReplacement moves the stake in the fault budget once every correct host has left
// the founder's last era.
func (t *turnover) awaitReplacement(founder, successor types.NodeID) {
	isBehind := func(h *Host) bool {
		if h.isByzantine() || h.hasLeft() {
			return false
		}
		return !h.IsRunning() || h.Replica().Chain.Registry().Set.Find(founder) != nil || h.Replica().Chain.Registry().Set.Find(successor) == nil
	}
	t.callWhen(func() bool { return !slices.ContainsFunc(t.Hosts, isBehind) }, func() {
		t.bounds[founder].high, t.bounds[successor].low = 0, t.bounds[successor].high
		t.replaceNext()
	})
}

// hasLeft reports whether the host's key was registered, and may no longer join the mesh.
func (h *Host) hasLeft() bool {
	_, isListed := h.cluster.Registry().FindNode(h.Node)
	return !isListed && h.cluster.Registry().FindValidator(h.Node) != nil
}

// stopFounders leaves a successor with an empty disk, and no founder to sync from.
func (t *turnover) stopFounders() {
	t.isDone = true
	t.recordEvent("full_turnover")
	founders := t.listHosts(func(h *Host) bool { return int(h.Node) < len(t.config.Stakes) })
	if slices.ContainsFunc(t.ListOthers(founders...), func(h *Host) bool { return !h.IsRunning() || h.Replica().Syncer.Progress().MissingBlockCount > 0 }) {
		return // A founder may hold the only copy of a block.
	}
	for _, h := range founders {
		h.CutPower()
	}
	if h := drawElement(t.random, t.ListOthers(founders...)...); t.canRestore(h.Node) {
		t.recordEvent("empty_disk_after_turnover", h)
		h.Restore(Backup{})
		h.Start()
	}
}
