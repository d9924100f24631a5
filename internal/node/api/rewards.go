package api

import (
	"context"
	"strconv"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/types"
)

// maxRewardSearchEntries bounds the treasury's entries that findLastRewardHeight reads.
const maxRewardSearchEntries = 1000

var treasuryEntries = history.Selection{Accounts: types.AccountSelector{Member: types.TreasuryMember}, OmitsItemFields: true}

type rewardListInput struct {
	Validator uint32 `path:"validator"`
	Cursor    uint64 `query:"cursor" minimum:"1" doc:"Lists the payments below this height. The default starts at the latest block."`
	Limit     int    `query:"limit" default:"10" minimum:"1" maximum:"64" doc:"The number of reward intervals"`
}

func (s *registryServer) listRewards(ctx context.Context, input *rewardListInput) (*apitypes.RewardList, error) {
	registry := s.config.Ledger.Registry()
	validator, interval := registry.FindValidator(types.NodeID(input.Validator)), registry.Parameters.RewardIntervalBlocks
	if validator == nil {
		return nil, apitypes.NewProblem(apitypes.CodeNotFound, "validator %d is not registered at height %d", input.Validator, registry.Height)
	}
	participation := registry.Participation[validator.Index]
	if validator.Status == ledger.StatusSlashed {
		participation.AccruedReward = 0 // It lapses at the next payment.
	}
	hasLeft := validator.Status != ledger.StatusPending && getStake(registry, validator.Index) == 0
	list := &apitypes.RewardList{
		EntryList:        apitypes.EntryList{AtBlock: s.describeBlock(registry.Height, registry.Slot), Entries: []apitypes.Entry{}},
		AccruedReward:    s.formatAmount(participation.AccruedReward),
		NextRewardHeight: (registry.Height/interval + 1) * interval,
		HasEnded:         hasLeft && participation.AccruedReward == 0,
	}
	// The default cursor, 0, wraps around to the highest height.
	height := min(registry.Height, input.Cursor-1)
	err := s.waitForHeight(ctx, height)
	if err == nil && height > participation.LastVoteHeight+interval {
		height = s.findLastRewardHeight(participation.LastVoteHeight, height)
	}
	for count := 0; err == nil && height > 0 && count < input.Limit; count++ {
		var rewardHeight uint64
		if rewardHeight, err = s.findRewardHeight(height-min(height, interval)+1, height); err == nil {
			list.Entries, err = s.appendReward(list.Entries, validator, rewardHeight)
		}
		if err != nil && count > 0 {
			// The next page reports the unavailable history.
			err = nil
			break
		}
		height = rewardHeight - 1
	}
	if height > 0 {
		list.NextCursor = strconv.FormatUint(height+1, 10)
	}
	return list, err
}

// findLastRewardHeight returns the first height from lastVoteHeight on that paid rewards. If history
// does not show one through maxHeight, it returns maxHeight.
func (s *registryServer) findLastRewardHeight(lastVoteHeight, maxHeight uint64) uint64 {
	entryCount := 0
	start := history.Position{Height: lastVoteHeight}
	for entry, err := range s.config.History.ScanForward(treasuryEntries, start, maxHeight) {
		if entryCount++; err != nil || entryCount > maxRewardSearchEntries {
			break
		}
		if entry.Kind == types.EntryReward {
			return entry.Height
		}
	}
	return maxHeight
}

// findRewardHeight returns the highest height through lastHeight that paid rewards, but at
// least firstHeight. It reads history, because a proposal may have changed the interval.
func (s *registryServer) findRewardHeight(firstHeight, lastHeight uint64) (uint64, error) {
	for ; lastHeight > firstHeight; lastHeight-- {
		latest := types.Entry{Height: firstHeight}
		// Rewards are the last entries of a block, so one entry decides for its block.
		for entry, err := range s.config.History.ScanBackward(treasuryEntries, history.Position{Height: lastHeight + 1}, firstHeight) {
			if err != nil {
				return 0, err
			}
			latest = entry
			break
		}
		if lastHeight = latest.Height; latest.Kind == types.EntryReward {
			return lastHeight, nil
		}
	}
	return firstHeight, nil
}

// appendReward appends the reward that the block at height paid for validator, if any.
func (s *registryServer) appendReward(entries []apitypes.Entry, validator *ledger.Validator, height uint64) ([]apitypes.Entry, error) {
	summary, err := s.config.History.ReadSummary(height)
	if err != nil {
		return entries, err
	}
	afterItems := history.Position{Height: height, Index: uint32(summary.PenaltyCount + int(summary.Header.OutcomeCount))}
	for entry, err := range s.addBlockTimes(s.config.History.ScanSelected(types.AccountSelector{Member: validator.Member}, afterItems, height)) {
		if err != nil {
			return entries, err
		}
		if entry.Kind == types.EntryReward && entry.Validator == validator.Index {
			entries = append(entries, s.describeEntry(entry))
		}
	}
	return entries, nil
}
