package api_test

import (
	"encoding/json"
	"net/http"
	"testing"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestRewardsAreListedAcrossAChangeOfTheInterval(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, testnet.Config{Edit: func(genesis *types.Genesis) { genesis.BlockReward, genesis.RewardIntervalBlocks = 100, 4 }})
	node := network.AddNode(apitest.Options{})
	change := types.Proposal{Kind: types.ProposalSetParameter, Parameter: "reward_interval_blocks", Value: 3}
	transactionsByHeight := map[int][][]byte{5: network.SignProposal(0, 1, change, 0, 1, 2)}
	for height := 1; height <= 13; height++ {
		network.FinalizeBlock(transactionsByHeight[height]...)
	}
	var heights []uint64
	for cursor := "14"; cursor != ""; {
		var list apitypes.RewardList
		response := serveRequest(node, http.MethodGet, "/v1/validators/0/rewards?limit=2&cursor="+cursor, "")
		apitest.AssertEqual(t, "decoding error", json.Unmarshal(response.Body.Bytes(), &list), nil)
		apitest.AssertEqual(t, "next reward height", list.NextRewardHeight, 15)
		for _, entry := range list.Entries {
			heights = append(heights, entry.Height)
		}
		cursor = list.NextCursor
	}
	apitest.AssertEqual(t, "heights of the rewards", heights, []uint64{12, 9, 6, 5, 4})
}

func TestFormerValidatorListsItsLastRewardsAndExpectsNoMore(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, testnet.Config{Edit: func(genesis *types.Genesis) {
		genesis.BlockReward, genesis.RewardIntervalBlocks = 100, 4
	}})
	node := network.AddNode(apitest.Options{})
	deposit := network.Genesis.Validators[2].Deposit
	withdrawal := &types.Operation{ID: "exit", Kind: types.OperationWithdraw, Node: 2, Amount: deposit}
	transactionsByHeight := map[int][][]byte{6: {network.SignOperation(2, 6, withdrawal)}}
	for height := 1; height <= 30; height++ {
		network.FinalizeBlock(transactionsByHeight[height]...)
	}
	var list apitypes.RewardList
	response := serveRequest(node, http.MethodGet, "/v1/validators/2/rewards?limit=2", "")
	apitest.AssertEqual(t, "decoding error", json.Unmarshal(response.Body.Bytes(), &list), nil)
	var heights []uint64
	for _, entry := range list.Entries {
		heights = append(heights, entry.Height)
	}
	apitest.AssertEqual(t, "heights of the rewards", heights, []uint64{8, 4})
	apitest.AssertEqual(t, "ended", list.HasEnded, true)
}
