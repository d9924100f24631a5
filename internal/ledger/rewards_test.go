package ledger_test

import (
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

func TestRewardsFollowRecordedVotesAndStake(t *testing.T) {
	chain := testchain.New(testnet.New(testnet.Config{Stakes: []uint64{1, 7, 8, 16}, Edit: func(g *types.Genesis) { g.BlockReward, g.RewardIntervalBlocks = 4, 4 }}))
	link := types.Link{Target: types.Checkpoint{Round: 2}}
	block := &types.Block{Votes: types.Votes{
		Certificates: []types.Aggregate{chain.SignVotes(link, 1, 3), chain.SignVotes(link, 1, 3)},
		LateVotes:    []types.Aggregate{chain.SignVotes(link, 0, 1)},
		StrayVotes:   []types.Aggregate{chain.SignVotes(link, 2)},
	}}
	// Validator 0 accrues half a minor unit per interval.
	expectedRewards := map[uint64][4]uint64{4: {0, 3, 0, 8}, 8: {1, 4, 0, 8}}
	for slot := uint64(1); slot <= 8; slot++ {
		execution, result, err := testchain.ExecuteBlock(chain.Ledger, nil, slot, block, false)
		assertError(t, err, nil)
		assertError(t, chain.Ledger.Commit(execution), nil)
		var rewards [4]uint64
		for _, posting := range result.Results.Rewards {
			rewards[posting.Validator] = posting.Amount
		}
		assertEqual(t, "rewards", rewards, expectedRewards[slot])
		assertEqual(t, "vote counts and era", []uint64{result.Registry.Participation[1].VoteCount, result.Registry.Participation[2].VoteCount, result.Registry.Set.Era()}, []uint64{slot, 0, 0})
	}
	assertEqual(t, "treasury", testnet.Must(chain.Ledger.Balance(treasury)).Amount, chain.Genesis.TreasuryBalance-24)
}

func TestUnderfundedTreasuryPaysProRata(t *testing.T) {
	f := newFixture(t, testnet.Config{Stakes: []uint64{1, 3}, Balance: 1, Edit: func(g *types.Genesis) { g.BlockReward, g.TreasuryBalance = 1000, 100 }})
	f.advanceTo(3 * f.Genesis.RewardIntervalBlocks)
	f.assertBalance(treasury, 0)
	f.assertBalance(testnet.NewAccount(0, 0), 26)
	f.assertBalance(testnet.NewAccount(1, 0), 76)
}

func TestPenaltyForfeitsTheRewardsOfAReplacedKey(t *testing.T) {
	f := newFixture(t, testnet.Config{Edit: func(g *types.Genesis) { g.BlockReward = 1000 }})
	f.advanceTo(3)
	f.replaceVoteKey(0, 0)
	assertEqual(t, "unpaid reward of the replaced key", f.slashValidators(0).Registry.Participation[0].AccruedReward, 0)
	f.advanceTo(f.Genesis.RewardIntervalBlocks)
	f.assertBalance(testnet.NewAccount(0, 0), testnet.DefaultBalance)
}
