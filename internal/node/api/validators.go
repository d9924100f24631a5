package api

import (
	"context"
	"slices"
	"strconv"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/types"
)

const (
	// participationWindowBlocks is the number of recent blocks behind apitypes.Validator.Participation.
	participationWindowBlocks = 32
	// votingWindowBlocks without a recorded vote clear apitypes.Validator.IsVoting.
	votingWindowBlocks = 4
	// maxMissingValidators bounds apitypes.Status.MissingValidators.
	maxMissingValidators = 20
)

func getStake(registry *ledger.Registry, index types.NodeID) uint64 {
	if voter := registry.Set.Find(index); voter != nil {
		return voter.Stake
	}
	return 0
}

// describeMissing names the members and stakes of the first validators of indexes.
func (s *Server) describeMissing(indexes []types.NodeID) (missing []apitypes.MissingValidator) {
	registry := s.config.Ledger.Registry()
	for _, index := range indexes[:min(len(indexes), maxMissingValidators)] {
		if validator := registry.FindValidator(index); validator != nil {
			stake := getStake(registry, index)
			missing = append(missing, apitypes.MissingValidator{
				Index: index, Member: validator.Member, Stake: s.formatAmount(stake), StakeRatio: float64(stake) / float64(registry.Set.TotalStake()),
			})
		}
	}
	return missing
}

type rewardListInput struct {
	Validator uint32 `path:"validator"`
	Cursor    uint64 `query:"cursor" minimum:"1" doc:"Lists the payments below this height. The default starts at the latest block."`
	Limit     int    `query:"limit" default:"10" minimum:"1" maximum:"64" doc:"The number of reward intervals"`
}

func (s *Server) listRewards(ctx context.Context, input *rewardListInput) (*apitypes.RewardList, error) {
	registry := s.config.Ledger.Registry()
	validator, interval := registry.FindValidator(types.NodeID(input.Validator)), registry.Parameters.RewardIntervalBlocks
	if validator == nil {
		return nil, apitypes.NewProblem(apitypes.CodeNotFound, "validator %d is not registered at height %d", input.Validator, registry.Height)
	}
	list := &apitypes.RewardList{
		EntryList:        apitypes.EntryList{AtBlock: s.describeBlock(registry.Height, registry.Slot), Entries: []apitypes.Entry{}},
		AccruedReward:    s.formatAmount(registry.Participation[validator.Index].AccruedReward),
		NextRewardHeight: (registry.Height/interval + 1) * interval,
	}
	// The default cursor, 0, wraps around to the highest height.
	height := min(registry.Height, input.Cursor-1)
	err := s.waitForHeight(ctx, height)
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

// findRewardHeight returns the highest height through lastHeight that paid rewards, but at
// least firstHeight. It reads history, because a proposal may have changed the interval.
func (s *Server) findRewardHeight(firstHeight, lastHeight uint64) (uint64, error) {
	treasury := types.AccountSelector{Member: types.TreasuryMember}
	for ; lastHeight > firstHeight; lastHeight-- {
		latest := types.Entry{Height: firstHeight}
		// Rewards are the last entries of a block, so one entry decides for its block.
		for entry, err := range s.config.History.ScanEntriesBackward(treasury, history.Position{Height: lastHeight + 1}, firstHeight) {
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
func (s *Server) appendReward(entries []apitypes.Entry, validator *ledger.Validator, height uint64) ([]apitypes.Entry, error) {
	summary, err := s.config.History.ReadSummary(height)
	if err != nil {
		return entries, err
	}
	afterItems := history.Position{Height: height, Index: uint32(summary.PenaltyCount + summary.TransferCount + summary.OperationCount)}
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

func (s *Server) listValidators(context.Context, *noInput) (*apitypes.ValidatorList, error) {
	registry := s.config.Ledger.Registry()
	participation, missing := s.measureParticipation(registry), types.NewBitmap(s.config.Node.GetStatus().MissingIndexes...)
	list := &apitypes.ValidatorList{AtBlock: s.describeBlock(registry.Height, registry.Slot), Era: registry.Set.Era(), TotalStake: s.formatAmount(registry.Set.TotalStake())}
	for index := range registry.Validators {
		validator := &registry.Validators[index]
		stake, lastVoteHeight := getStake(registry, validator.Index), registry.Participation[index].LastVoteHeight
		described := apitypes.Validator{
			Index: validator.Index, Member: validator.Member, Status: string(validator.Status),
			Deposit: s.formatAmount(validator.Deposit()), Stake: s.formatAmount(stake), PayoutHeight: validator.PayoutHeight,
			Participation: participation[index], LastVoteHeight: lastVoteHeight,
			IsVoting: stake > 0 && registry.Height-lastVoteHeight < votingWindowBlocks && !missing.Has(validator.Index),
			Key:      validator.Key, TransportKey: validator.TransportKey, Addresses: validator.Addresses,
			Successor: validator.Successor, ReleaseHeight: validator.ReleaseHeight, SupportedVersion: registry.GetSupportedVersion(validator),
		}
		for _, withdrawal := range validator.Unbonding {
			described.Withdrawals = append(described.Withdrawals, apitypes.Withdrawal{Amount: s.formatAmount(withdrawal.Amount), PayoutHeight: withdrawal.PayoutHeight})
		}
		list.Validators = append(list.Validators, described)
	}
	return list, nil
}

// measureParticipation returns, by validator index, the share of the recent stored blocks that record its vote.
func (s *Server) measureParticipation(registry *ledger.Registry) []float64 {
	shares, blockCount := make([]float64, len(registry.Validators)), 0.0
	for age := range min(registry.Height, participationWindowBlocks) {
		votes, err := s.config.Store.ReadVotes(registry.Height - age)
		if err != nil || len(votes.Certificates) == 0 {
			continue
		}
		var voters types.Bitmap
		for _, aggregate := range slices.Concat(votes.Certificates, votes.LateVotes) {
			voters = voters.Union(aggregate.Signers)
		}
		for voter := range voters.All() {
			shares[voter]++
		}
		blockCount++
	}
	for index := range shares {
		shares[index] /= max(blockCount, 1)
	}
	return shares
}
