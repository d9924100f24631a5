package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

const stakeRunMinDeposit = 100

// stakeRun adds to a governanceRun a minimum deposit, long unbonding, mass penalties, and series of small exits.
type stakeRun struct{ *governanceRun }

func newStakeRun(t *testing.T, seed uint64) stakeRun {
	r := stakeRun{&governanceRun{random: rand.New(rand.NewPCG(seed, 1))}}
	stakes := make([]uint64, 3+r.random.IntN(4))
	for index := range stakes {
		stakes[index] = stakeRunMinDeposit + r.random.Uint64N(2000)
	}
	r.fixture = newFixture(t, testnet.Config{Stakes: stakes, Edit: func(g *types.Genesis) {
		g.MinDeposit, g.UnbondingBlocks, g.MaxOpenedAccounts, g.BlockReward = stakeRunMinDeposit, 40, 1, 1000
	}})
	return r
}

func (r stakeRun) drawEvidence(registry *ledger.Registry) []types.Evidence {
	var offenders []types.NodeID
	choice := r.random.IntN(60)
	for _, validator := range registry.Validators {
		isFounder := !registry.FindMember(validator.Member).IsSponsored
		isDrawn := choice == 0 || (choice == 1 && isFounder) || (choice < 5 && r.random.IntN(6) == 0)
		if isDrawn && registry.HasDeposit(validator.Index) {
			offenders = append(offenders, validator.Index)
		}
	}
	if len(offenders) == 0 {
		return nil
	}
	return []types.Evidence{r.SignDoubleVote(2, offenders...)}
}

// appendBlock includes the drawn transactions that are valid. In a phase of exits it draws only small withdrawals.
func (r stakeRun) appendBlock(isExitPhase bool) *ledger.Finalized {
	registry := r.Ledger.Registry()
	block := &types.Block{Header: types.Header{ParentHash: r.Tip.Header.Hash()}}
	transactions := [][]byte{r.SignTransfer(0, 1, fmt.Sprint("transfer-", r.NextSlot()), 1, r.NextSlot())}
	if validators := registry.Set.Validators(); isExitPhase {
		leaving := registry.Validators[validators[r.random.IntN(len(validators))].Index]
		transactions = append(transactions, r.signAsOwner(leaving.Member, newWithdrawal(leaving.Index, 4)))
	} else {
		block.Votes.Evidence = r.drawEvidence(registry)
		for range 1 + r.random.IntN(4) {
			transactions = append(transactions, r.drawTransactions(registry)...)
		}
	}
	for _, transaction := range transactions {
		block.Batches = append(block.Batches, transaction)
		if _, _, err := testchain.ExecuteBlock(r.Ledger, nil, r.NextSlot(), block, false); err != nil {
			block.Batches = block.Batches[:len(block.Batches)-1]
		}
	}
	return r.AppendBlockAt(r.NextSlot(), block.Votes.Evidence, block.Batches...)
}

// sumBondedStake returns the active deposits of the members that isSelected accepts.
func sumBondedStake(registry *ledger.Registry, isSelected func(member string) bool) (stake uint64) {
	for _, validator := range registry.Validators {
		if validator.Status == ledger.StatusActive && isSelected(validator.Member) {
			stake += validator.Bonded
		}
	}
	return stake
}

// assertDeposits checks the minimum deposit, that payout heights stay, and that offenders get no reward.
func assertDeposits(t *testing.T, before, after *ledger.Registry, results *types.Results) {
	sumDue := func(validator *ledger.Validator, height uint64) (amount uint64) {
		for _, withdrawal := range validator.Unbonding {
			if withdrawal.PayoutHeight == height {
				amount += withdrawal.Amount
			}
		}
		return amount
	}
	for _, validator := range after.Validators {
		if validator.Bonded > 0 && validator.Bonded < stakeRunMinDeposit {
			t.Fatalf("at height %d, validator %d has a bonded deposit of %d", after.Height, validator.Index, validator.Bonded)
		}
	}
	for _, validator := range before.Validators {
		holder := after.FindDepositHolder(validator.Index)
		for _, withdrawal := range validator.Unbonding {
			if due := withdrawal.PayoutHeight; holder.Status != ledger.StatusSlashed && due > after.Height && sumDue(holder, due) < sumDue(&validator, due) {
				t.Fatalf("block %d has moved the payout of validator %d at height %d", after.Height, validator.Index, due)
			}
		}
	}
	for _, reward := range results.Rewards {
		if after.FindDepositHolder(reward.Validator).Status == ledger.StatusSlashed {
			t.Fatalf("block %d pays a reward for the key %d of a slashed deposit", after.Height, reward.Validator)
		}
	}
}

// assertPowerNeedsStake checks that only deposits settle transfers and pass proposals, and that approved stake is always left.
func assertPowerNeedsStake(t *testing.T, before *ledger.Registry, finalized *ledger.Finalized) {
	after := finalized.Result.Registry
	isAny := func(string) bool { return true }
	for entry := range finalized.Block.Entries() {
		if entry.Kind == types.EntryTransfer && sumBondedStake(before, isAny) == 0 {
			t.Fatalf("validators without deposits have settled a transfer in block %d", after.Height)
		}
	}
	for _, proposal := range after.Proposals {
		if earlier := before.FindProposal(proposal.Number); proposal.Status != ledger.ProposalEnacted || (earlier != nil && !earlier.NeedsVotes()) {
			continue
		}
		var stake uint64
		for _, validator := range before.Validators {
			memberIndex := slices.IndexFunc(after.Members, func(member ledger.Member) bool { return member.Name == validator.Member })
			isSlashed := after.FindDepositHolder(validator.Index).Status == ledger.StatusSlashed
			if validator.Status == ledger.StatusActive && !isSlashed && proposal.Approvers.Has(types.NodeID(memberIndex)) {
				stake += validator.Bonded
			}
		}
		if 3*stake < 2*before.Set.TotalStake() {
			t.Fatalf("block %d has enacted proposal %d with a stake of %d of %d", after.Height, proposal.Number, stake, before.Set.TotalStake())
		}
	}
	// An unapproved third would be withdrawn as soon as the smallest approved deposit arrives.
	isApproved := func(member string) bool { return after.FindMember(member).ApprovedStake > 0 }
	isSponsored := func(member string) bool { return after.FindMember(member).IsSponsored }
	if total := sumBondedStake(after, isAny); total > 0 && sumBondedStake(after, isApproved) == 0 {
		largestStake := sumBondedStake(after, isSponsored)
		for _, member := range after.Members {
			largestStake = max(largestStake, sumBondedStake(after, func(name string) bool { return name == member.Name }))
		}
		if 3*largestStake >= total {
			t.Fatalf("at height %d, one key may hold an unapproved stake of %d of %d", after.Height, largestStake, total)
		}
	}
}

func TestRandomStakeChangesKeepDepositsAndGiveNoPowerWithoutStake(t *testing.T) {
	t.Parallel()
	for seed := range uint64(48) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := newStakeRun(t, seed)
			for height := range 130 {
				before := r.Ledger.Registry()
				finalized := r.appendBlock(height >= 30 && height < 70)
				assertStakeInvariant(t, finalized.Result.Registry)
				assertDeposits(t, before, finalized.Result.Registry, &finalized.Result.Results)
				assertPowerNeedsStake(t, before, finalized)
			}
		})
	}
}
