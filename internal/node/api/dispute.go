package api

import (
	"math"
	"strconv"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

// isDisputed reports whether the node has verified a fork at or below height.
func (s *Server) isDisputed(height uint64) bool {
	disputedHeight := s.config.Node.GetStatus().DisputedHeight
	return disputedHeight != 0 && height >= disputedHeight
}

// checkUndisputed returns the problem disputed if the block at height is, and otherwise the result of checkUnsuspected.
func (s *Server) checkUndisputed(height uint64) error {
	if s.isDisputed(height) {
		return apitypes.NewDisputedProblem(s.config.Node.GetStatus().DisputedHeight)
	}
	return s.checkUnsuspected(height)
}

// checkUnsuspected returns the problem not_ready if peers claim a fork that may dispute the block
// at height, and the node has not verified it yet. A height above the tip stands for the tip.
func (s *Server) checkUnsuspected(height uint64) error {
	suspectedHeight := s.config.Node.GetSuspectedHeight()
	if suspectedHeight == 0 || min(height, s.config.Store.Tip().Header.Height) < suspectedHeight {
		return nil
	}
	if status := s.config.Node.GetStatus(); status.DisputedHeight != 0 && (height >= status.DisputedHeight || !status.MayHaveLowerFork) {
		return nil
	}
	return apitypes.NewProblem(apitypes.CodeNotReady, "peers have halted on a fork, which may dispute the blocks from height %d on", suspectedHeight)
}

// formatDisputedHeader returns the value of apitypes.DisputedHeader for response, or "" for none.
func (s *Server) formatDisputedHeader(response any) string {
	if !s.isDisputed(findAnswerHeight(response)) {
		return ""
	}
	return strconv.FormatUint(s.config.Node.GetStatus().DisputedHeight, 10)
}

// findAnswerHeight returns the highest block that response rests on. A response
// that names none rests on the latest state, so a new endpoint is disputed by default.
func findAnswerHeight(response any) (height uint64) {
	switch response := response.(type) {
	case *apitypes.Status, *probeResult, *types.Genesis, *types.ForkReport, *types.EvidenceRecord, *apitypes.EvidenceResponse:
		// These hold on every branch.
	case *types.FinalityProof:
		return response.ProvenHeader().Height
	case *apitypes.BlockList:
		for _, block := range response.Blocks {
			height = max(height, block.Height)
		}
	case *apitypes.EraList:
		for _, era := range response.Eras {
			height = max(height, era.Finality.Header.Height)
		}
	case *apitypes.LookupResponse:
		for _, lookup := range response.Lookups {
			height = max(height, lookup.GetAnswerHeight())
		}
	case interface{ GetAnswerHeight() uint64 }:
		return response.GetAnswerHeight()
	default:
		return math.MaxUint64
	}
	return height
}
