package api

import (
	"context"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

type noInput struct{}

// probeResult is the body of a successful /healthz or /readyz.
type probeResult struct {
	Status string `json:"status" enum:"ok"`
}

func (s *Server) describeBlock(height, slot uint64) apitypes.AtBlock {
	return apitypes.AtBlock{Height: height, BlockTime: s.config.Genesis.SlotEnd(slot), IsDisputed: s.isDisputed(height)}
}

func (s *Server) formatAmount(amount uint64) string {
	return types.FormatAmount(amount, s.config.Genesis.Decimals)
}

func (s *statusServer) buildStatus() *apitypes.Status {
	replica, tip := s.config.Node.GetStatus(), s.config.Store.Tip()
	replica.IsBehind, replica.Fencing = s.isBehind(&replica), s.describeFencing(replica.Fencing)
	history := s.config.History.GetStatus()
	status := &apitypes.Status{
		ReplicaStatus: replica,
		Finalized: apitypes.FinalizedBlock{
			Height: tip.Header.Height, Round: tip.LastLink().Source.Round, Hash: tip.Header.Hash(),
			Slot: tip.Header.Slot, Era: tip.Header.Era(), BlockTime: s.config.Genesis.SlotEnd(tip.Header.Slot),
		},
		MissingValidators:     s.describeMissing(replica.MissingIndexes),
		MissingValidatorCount: len(replica.MissingIndexes),
		IsHistoryComplete:     history.IsComplete,
		HistoryStatus:         describeHistory(history),
		PendingTransferCount:  s.config.Ingress.CountPending(),
		GenesisHash:           s.genesisHash,
		SlotMilliseconds:      s.config.Genesis.SlotDuration().Milliseconds(),
		MinClientVersion:      s.getMinClientVersion(),
		Time:                  s.config.Now().UTC(),
		Version:               s.config.Version,
	}
	status.ArchiveNodes = s.describeArchiveNodes(&history, replica.NodeID)
	s.addDiagnosis(status)
	return status
}

func (s *statusServer) getStatus(ctx context.Context, _ *noInput) (*apitypes.Status, error) {
	status := s.buildStatus()
	if !s.isRecovering(&status.ReplicaStatus) {
		// The store has a block just before the other readers do. After this wait,
		// later reads include the reported block. The status is valid without it.
		_ = s.waitForHeight(ctx, status.Finalized.Height)
	}
	return status, nil
}

func (s *statusServer) getHealth(context.Context, *noInput) (*probeResult, error) {
	return &probeResult{"ok"}, nil
}

func (s *statusServer) getReadiness(context.Context, *noInput) (*probeResult, error) {
	return &probeResult{"ok"}, s.checkReadiness(new(s.config.Node.GetStatus()))
}

func (s *statusServer) getGenesis(context.Context, *noInput) (*types.Genesis, error) {
	return s.config.Genesis, nil
}
