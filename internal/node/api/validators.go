package api

import (
	"context"
	"slices"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/ledger"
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
func (s *Server) describeMissing(indexes []types.NodeID) []apitypes.MissingValidator {
	return s.describeValidators(indexes[:min(len(indexes), maxMissingValidators)])
}

func (s *Server) describeValidators(indexes []types.NodeID) (missing []apitypes.MissingValidator) {
	registry := s.config.Ledger.Registry()
	for _, index := range indexes {
		if validator := registry.FindValidator(index); validator != nil {
			stake := getStake(registry, index)
			missing = append(missing, apitypes.MissingValidator{
				Index: index, Member: validator.Member, Stake: s.formatAmount(stake), StakeRatio: float64(stake) / float64(registry.Set.TotalStake()),
			})
		}
	}
	return missing
}

func (s *registryServer) listValidators(context.Context, *noInput) (*apitypes.ValidatorList, error) {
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
			Incarnation: validator.Incarnation.Incarnation,
			Successor:   validator.Successor, ReleaseHeight: validator.ReleaseHeight, SupportedVersion: registry.GetSupportedVersion(validator),
		}
		for _, withdrawal := range validator.Unbonding {
			described.Withdrawals = append(described.Withdrawals, apitypes.Withdrawal{Amount: s.formatAmount(withdrawal.Amount), PayoutHeight: withdrawal.PayoutHeight})
		}
		list.Validators = append(list.Validators, described)
	}
	return list, nil
}

// measureParticipation returns, by validator index, the share of the recent stored blocks that record its vote.
func (s *registryServer) measureParticipation(registry *ledger.Registry) []float64 {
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
