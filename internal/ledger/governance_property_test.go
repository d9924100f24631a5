package ledger_test

import (
	"cmp"
	"crypto/sha256"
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
	r.addProposalContent(&operation)
	return r.signAs(name, key, &operation)
}

func (r *governanceRun) drawTransactions(registry *ledger.Registry) (transactions [][]byte) {
	validator, amount := registry.Validators[r.random.IntN(len(registry.Validators))], 1+r.random.Uint64N(1500)
	proposals := []types.Proposal{
		newValidatorRemoval(validator.Index), newParameterChange("unbonding_blocks", 5+amount%10),
		{Kind: types.ProposalApproveStake, Member: validator.Member, Value: amount},
		{Kind: types.ProposalSuspend, Member: validator.Member}, {Kind: types.ProposalResume, Member: validator.Member},
		{Kind: types.ProposalReplaceOwnerKey, Member: validator.Member, OwnerKey: r.DeriveKey("new", r.idCount).PublicKey()},
	}
	operation := newDeposit(validator.Index, amount)
	switch choice := r.random.IntN(12); {
	case validator.Status == ledger.StatusPending && choice < 9:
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
	case choice == 6 && len(registry.Proposals) > 0:
		last := registry.Proposals[len(registry.Proposals)-1]
		validator.Member = cmp.Or(last.Member, validator.Member)
		operation = types.Operation{Kind: types.OperationObjectToProposal, ProposalNumber: last.Number}
	case choice == 5:
		operation = *r.NewRegistration("", amount)
	case choice >= 8:
		// The deposit ends just below the member's next third.
		stake := registry.SumVotingStake(registry.FindMember(validator.Member))
		if otherStake := registry.Set.TotalStake() - stake; 2*stake+2 < otherStake {
			operation.Amount = (otherStake-1)/2 - stake
		} else if stake+1 < 2*otherStake {
			operation.Amount = 2*otherStake - 1 - stake
		}
	}
	return [][]byte{r.signAsOwner(validator.Member, operation)}
}

// drawBlock returns a block that is valid on state, and its execution there.
func (r *governanceRun) drawBlock(state *ledger.Ledger) (*types.Block, *ledger.Execution) {
	registry := state.Registry()
	block := &types.Block{Header: types.Header{Version: r.Version, ParentHash: r.Tip.Header.Hash()}}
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

// assertStakeInvariant checks the rule of docs/stake.md, independently of the ledger's arithmetic.
func assertStakeInvariant(t failureReporter, registry *ledger.Registry) {
	t.Helper()
	approved, unapproved := map[string]uint64{}, map[string]uint64{}
	var totalStake, totalApproved uint64
	for _, member := range registry.Members {
		var stake uint64
		for _, validator := range registry.Validators {
			if validator.Member == member.Name && validator.Status == ledger.StatusActive {
				stake += validator.Bonded
			}
		}
		approved[member.Name] = min(stake, member.ApprovedStake)
		unapproved[member.Name] = stake - approved[member.Name]
		totalStake, totalApproved = totalStake+stake, totalApproved+approved[member.Name]
		if member.IsSponsored {
			approved["all sponsored members"] += approved[member.Name]
			unapproved["all sponsored members"] += unapproved[member.Name]
			unapproved["the cooperative's key"] += unapproved[member.Name]
		}
	}
	approved["the cooperative's key"] = approved[types.TreasuryMember]
	if totalApproved == 0 {
		return
	}
	for holder, stake := range unapproved {
		if min(2, 3*(approved[holder]+stake)/totalStake) > 3*approved[holder]/(totalStake-stake) {
			t.Fatalf("at height %d, %s has an approved stake of %d and an unapproved stake of %d, of %d",
				registry.Height, holder, approved[holder], stake, totalStake)
		}
	}
}

func newGovernanceRun(t *testing.T, seed uint64, version types.ProtocolVersion) *governanceRun {
	r := &governanceRun{random: rand.New(rand.NewPCG(seed, 0))}
	stakes := make([]uint64, 3+r.random.IntN(5))
	for index := range stakes {
		stakes[index] = 10 << r.random.IntN(8)
	}
	r.fixture = newFixture(t, testnet.Config{Stakes: stakes, Edit: func(g *types.Genesis) {
		g.Version, g.MaxOpenedAccounts, g.ProposalBlocks, g.BlockReward = uint32(version), 1, 32, 10
		g.MaxBlockBytes, g.MaxBlockSignatures, g.MaxBlockTransfers = 1<<20, 1000, 1000
	}})
	r.Version = version
	return r
}

// appendRandomBlock also executes the block on a ledger that is restored from a snapshot.
func (r *governanceRun) appendRandomBlock() {
	restored := restoreCopy(r.t, r.Network, r.Ledger)
	block, execution := r.drawBlock(restored)
	assertError(r.t, restored.Commit(execution), nil)
	r.AppendBlockAt(r.NextSlot(), block.Votes.Evidence, block.Batches...)
	assertEqual(r.t, "state root of the restored ledger", restored.Snapshot().Root, r.Ledger.Snapshot().Root)
}

// Half of the chains start in version 2. The fixture also checks that the entries explain every balance and deposit.
func TestRandomGovernanceKeepsTheStakeBoundAndSurvivesRestores(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := newGovernanceRun(t, seed, types.ProtocolVersion(2+seed%2))
			for height := range 80 {
				if height == 30 {
					r.Version = 0
				}
				if r.appendRandomBlock(); r.Version != 2 {
					assertStakeInvariant(t, r.Ledger.Registry())
				}
			}
		})
	}
}

func hashRandomStateRoots(t *testing.T, version types.ProtocolVersion, seedCount uint64) string {
	hasher := sha256.New()
	for seed := range seedCount {
		r := newGovernanceRun(t, seed, version)
		for range 60 {
			r.appendRandomBlock()
		}
		root := r.Ledger.Snapshot().Root
		hasher.Write(root[:])
	}
	return fmt.Sprintf("%x", hasher.Sum(nil))
}

// Release 469af79 has computed the expected digest from the same blocks.
func TestRandomGovernanceOfVersion2KeepsItsStateRoots(t *testing.T) {
	t.Parallel()
	const expected = "64542a70e3e4c7d52073f231e9acd82e15bcb59bb4be47a1a2a42eec35d7ac07"
	assertEqual(t, "digest of the state roots", hashRandomStateRoots(t, 2, 8), expected)
}

// Release 3c61a0d has computed the expected digest from the same blocks.
func TestRandomGovernanceOfVersion3KeepsItsStateRoots(t *testing.T) {
	t.Parallel()
	const expected = "0473e77cdb21043a07d6d21bd05d32aa2b6d77cf9860bdd13491bf78f948d4e3"
	assertEqual(t, "digest of the state roots", hashRandomStateRoots(t, 3, 24), expected)
}
