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

// governanceRun applies random operations on stake, keys and proposals.
type governanceRun struct {
	*fixture
	random *rand.Rand
}

func (r *governanceRun) signAsOwner(name string, operation types.Operation) []byte {
	r.idCount++
	operation.ID = fmt.Sprint("operation-", r.idCount)
	key, index := r.CooperativeKey, 0
	if _, err := fmt.Sscanf(name, "member-%d", &index); err == nil {
		key = r.MemberKeys[index]
	} else if _, err := fmt.Sscanf(name, "admitted-%d", &index); err == nil {
		key = r.DeriveKey("admitted", index)
	}
	return r.signAs(name, key, &operation)
}

func (r *governanceRun) drawTransactions(registry *ledger.Registry) (transactions [][]byte) {
	validator, amount := registry.Validators[r.random.IntN(len(registry.Validators))], 1+r.random.Uint64N(1500)
	proposals := []types.Proposal{
		newValidatorRemoval(validator.Index), newParameterChange("unbonding_blocks", 5+amount%10),
		{Kind: types.ProposalApproveStake, Member: validator.Member, Value: amount},
		{Kind: types.ProposalSuspend, Member: validator.Member}, {Kind: types.ProposalResume, Member: validator.Member},
	}
	operation := newDeposit(validator.Index, amount)
	switch choice := r.random.IntN(8); {
	case validator.Status == ledger.StatusPending && choice < 6:
		isRegistered := func(key *types.PrivateKey) bool { return key.PublicKey() == validator.TransportKey }
		key := r.TransportKeys[slices.IndexFunc(r.TransportKeys, isRegistered)]
		return [][]byte{r.signAs(validator.Member, key, types.NewActivation(validator.Index, registry.Height))}
	case choice == 0:
		return r.SignSponsoredValidator(r.NextSlot(), amount)[:3]
	case choice == 1:
		number := uint64(max(1, len(registry.Proposals)-r.random.IntN(2)))
		for _, voter := range registry.Set.Validators() {
			transactions = append(transactions, r.signAsOwner(registry.Validators[voter.Index].Member, newProposalApproval(number)))
		}
		return transactions
	case choice == 2:
		operation = newProposalCreation(proposals[r.random.IntN(len(proposals))])
	case choice == 3:
		operation = newWithdrawal(validator.Index, amount%2*amount/2)
	case choice == 4:
		operation = *r.NewRegistration("", 0)
		operation.Kind, operation.Node = types.OperationReplaceVoteKey, validator.Index
	case choice == 5:
		operation = *r.NewRegistration("", amount)
	}
	return [][]byte{r.signAsOwner(validator.Member, operation)}
}

// drawBlock returns a block that is valid on state, and its execution there.
func (r *governanceRun) drawBlock(state *ledger.Ledger) (*types.Block, *ledger.Execution) {
	registry, block := state.Registry(), &types.Block{Header: types.Header{ParentHash: r.Tip.Header.Hash()}}
	if offender := types.NodeID(r.random.IntN(20 * len(registry.Validators))); registry.HasDeposit(offender) {
		block.Votes.Evidence = []types.Evidence{r.SignDoubleVote(2, offender)}
	}
	block.Votes.Certificates = r.Tip.Certificates
	for _, transaction := range slices.Concat(r.drawTransactions(registry), r.drawTransactions(registry), r.drawTransactions(registry)) {
		block.Batches = append(block.Batches, transaction)
		if _, _, err := testchain.ExecuteBlock(state, nil, r.NextSlot(), block, false); err != nil {
			block.Batches = block.Batches[:len(block.Batches)-1]
		}
	}
	execution, _, err := testchain.ExecuteBlock(state, nil, r.NextSlot(), block, false)
	assertError(r.t, err, nil)
	return block, execution
}

// sumUnapprovedStake returns the stake that the cooperative's key may hold without approval, and the total.
func sumUnapprovedStake(registry *ledger.Registry) (unapproved, total uint64) {
	stakes := map[string]uint64{}
	for _, validator := range registry.Set.Validators() {
		stakes[registry.Validators[validator.Index].Member] += validator.Stake
	}
	for name, stake := range stakes {
		if member := registry.FindMember(name); member.IsSponsored && stake > member.ApprovedStake {
			unapproved += stake - member.ApprovedStake
		}
	}
	return unapproved, registry.Set.TotalStake()
}

// The fixture also checks that the entries explain every balance and deposit.
func TestRandomGovernanceKeepsTheStakeBoundAndSurvivesRestores(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := &governanceRun{random: rand.New(rand.NewPCG(seed, 0)), fixture: newFixture(t, testnet.Config{
				Stakes: slices.Repeat([]uint64{1000}, 6), Edit: func(g *types.Genesis) { g.MaxOpenedAccounts, g.ProposalBlocks, g.BlockReward = 1, 32, 10 },
			})}
			for range 80 {
				restored := restoreCopy(t, r.Network, r.Ledger)
				block, execution := r.drawBlock(restored)
				assertError(t, restored.Commit(execution), nil)
				registry := r.AppendBlockAt(r.NextSlot(), block.Votes.Evidence, block.Batches...).Result.Registry
				assertEqual(t, "state root of the restored ledger", restored.Snapshot().Root, r.Ledger.Snapshot().Root)
				switch unapproved, total := sumUnapprovedStake(registry); {
				case unapproved == total:
					return // Penalties or a proposal have removed all other stake.
				case 3*unapproved >= total:
					t.Fatalf("at height %d, the unapproved stake is %d of %d", registry.Height, unapproved, total)
				}
			}
		})
	}
}
