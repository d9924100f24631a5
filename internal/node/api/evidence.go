package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/slashing/enforcer"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
)

const (
	// maxEvidenceCommas allows for the 12 values of each evidence record.
	maxEvidenceCommas = 12 * apitypes.MaxDocumentsPerRequest
	// maxForkReportCommas also allows for the steps of a report.
	maxForkReportCommas = 1 << 16
	evidenceTimeout     = 30 * time.Second
)

var problemCodeByVerdict = map[enforcer.Status]apitypes.Code{
	enforcer.StatusInvalid:       apitypes.CodeInvalidEvidence,
	enforcer.StatusQuotaExceeded: apitypes.CodeVoteQuotaExceeded,
	enforcer.StatusNotReady:      apitypes.CodeNotReady,
	enforcer.StatusUnreplicated:  apitypes.CodeNotReady,
	enforcer.StatusUndecided:     apitypes.CodeNotReady,
	enforcer.StatusBusy:          apitypes.CodeOverloaded,
}

type evidenceServer struct {
	*Server
	// reportPermit lets one fork report at a time wait for its verification, so that forged ones do not delay evidence.
	reportPermit *semaphore.Weighted
}

func newEvidenceServer(s *Server) *evidenceServer {
	return &evidenceServer{s, semaphore.NewWeighted(1)}
}

func (s *evidenceServer) submitEvidence(r *http.Request, input *apitypes.EvidenceRequest) (*apitypes.EvidenceResponse, error) {
	if count := len(input.Votes) + len(input.Evidence); count == 0 || count > apitypes.MaxDocumentsPerRequest {
		return nil, apitypes.NewProblem(apitypes.CodeInvalidRequest, "request has %d votes and evidence records, expected 1 to %d", count, apitypes.MaxDocumentsPerRequest)
	}
	getExchange(r).releaseWorker() // The replica verifies it within a budget of its own.
	ctx, cancel := context.WithTimeout(r.Context(), evidenceTimeout)
	defer cancel()
	sender := getHostname(r.RemoteAddr)
	if apitypes.IsLoopbackHost(sender) {
		// Local clients share one IP address, so the port tells them apart.
		sender = r.RemoteAddr
	}
	verdicts, err := s.config.Node.SubmitEvidence(ctx, sender, input.Votes, input.Evidence)
	if err != nil {
		return nil, err
	}
	registry, results := s.config.Ledger.Registry(), make([]apitypes.EvidenceResult, len(verdicts))
	for index, verdict := range verdicts {
		result := &results[index]
		if verdict.Err != nil {
			result.Error = s.reportProblem(apitypes.NewProblem(cmp.Or(problemCodeByVerdict[verdict.Status], apitypes.CodeInternal), "%v", verdict.Err))
			continue
		}
		if verdict.Status == enforcer.StatusNoDeposit {
			if err := s.checkUndisputed(findNoDepositHeight(registry, verdict.Validators)); err != nil {
				result.Error = s.reportProblem(err)
				continue
			}
		}
		result.Status, result.Validators = string(verdict.Status), slices.Collect(verdict.Validators.All())
		var holders types.Bitmap
		for _, validator := range result.Validators {
			if holder := registry.FindLastHolder(validator); holder != nil && !holders.Has(holder.Index) {
				holders.Add(holder.Index)
				result.Penalties = s.appendPenalty(result.Penalties, holder)
			}
		}
	}
	return &apitypes.EvidenceResponse{Votes: results[:len(input.Votes)], Evidence: results[len(input.Votes):]}, nil
}

// findNoDepositHeight returns a height at which none of validators had a deposit: that
// of the last penalty, or that of registry if one has no penalty.
func findNoDepositHeight(registry *ledger.Registry, validators types.Bitmap) (height uint64) {
	for validator := range validators.All() {
		holder := registry.FindLastHolder(validator)
		if holder == nil || holder.Penalty == nil {
			return registry.Height
		}
		height = max(height, holder.Penalty.Height)
	}
	return height
}

// appendPenalty appends the validator's penalty, if it exists and has one.
func (s *evidenceServer) appendPenalty(penalties []apitypes.Penalty, validator *ledger.Validator) []apitypes.Penalty {
	if validator == nil || validator.Penalty == nil {
		return penalties
	}
	penalty := validator.Penalty
	return append(penalties, apitypes.Penalty{
		AtBlock: s.describeBlock(penalty.Height, penalty.Slot), Validator: validator.Index, Member: validator.Member,
		Amount: s.formatAmount(penalty.Amount), EvidenceIndex: penalty.EvidenceIndex,
	})
}

func (s *evidenceServer) listPenalties(context.Context, *noInput) (*apitypes.PenaltyList, error) {
	registry := s.config.Ledger.Registry()
	list := &apitypes.PenaltyList{AtBlock: s.describeBlock(registry.Height, registry.Slot), Penalties: []apitypes.Penalty{}}
	for index := range registry.Validators {
		list.Penalties = s.appendPenalty(list.Penalties, &registry.Validators[index])
	}
	slices.SortStableFunc(list.Penalties, func(left, right apitypes.Penalty) int { return cmp.Compare(left.Height, right.Height) })
	return list, nil
}

type validatorInput struct {
	FromEraQuery
	Validator uint32 `path:"validator"`
}

func (s *evidenceServer) exportEvidence(ctx context.Context, input *validatorInput) (*types.EvidenceRecord, error) {
	registry := s.config.Ledger.Registry()
	validator := registry.FindLastHolder(types.NodeID(input.Validator))
	if validator == nil || validator.Penalty == nil {
		return nil, apitypes.NewProblem(apitypes.CodeNotFound, "validator %d has no penalty at height %d", input.Validator, registry.Height)
	}
	votes, err := s.config.Store.ReadVotes(validator.Penalty.Height)
	if err != nil {
		return nil, fmt.Errorf("read the evidence of block %d: %w", validator.Penalty.Height, err)
	}
	if err := s.reserveProof(ctx, input.FromEra); err != nil {
		return nil, err
	}
	return s.config.Prover.WithBlockReader(s.config.History.ReadBlock).BuildEvidenceRecord(input.FromEra, votes.Evidence[validator.Penalty.EvidenceIndex])
}

func (s *evidenceServer) submitForkReport(r *http.Request, report *types.ForkReport) (*apitypes.ForkReportResult, error) {
	getExchange(r).releaseWorker() // The replica verifies it within a budget of its own.
	ctx, cancel := context.WithTimeout(r.Context(), evidenceTimeout)
	defer cancel()
	if err := s.reportPermit.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.reportPermit.Release(1)
	// A client that disconnects must not free the permit while its report is being verified.
	isHalted, refusal, err := s.config.Node.SubmitForkReport(context.WithoutCancel(ctx), report)
	switch {
	case err != nil:
		return nil, err
	case errors.Is(refusal, voteindex.ErrUnknownEra):
		return nil, apitypes.NewProblem(apitypes.CodeNotReady, "%.300v", refusal)
	case refusal != nil:
		return nil, apitypes.NewProblem(apitypes.CodeInvalidEvidence, "verify the fork report: %.300v", refusal)
	}
	return &apitypes.ForkReportResult{IsHalted: isHalted}, nil
}

func (s *evidenceServer) getForkReport(context.Context, *noInput) (*types.ForkReport, error) {
	if report := s.config.Node.GetForkReport(); report != nil {
		return s.addProofsOfPossession(report), nil
	}
	if s.config.Node.GetStatus().State == apitypes.StateHalted {
		return nil, apitypes.NewProblem(apitypes.CodeNotReady, "the node has halted, and is fetching the other branch's certificates for its fork report")
	}
	return nil, apitypes.NewProblem(apitypes.CodeNotFound, "the node has seen no conflicting finality")
}

// addProofsOfPossession completes a report that the first release has stored, if the node has the signers' registrations.
func (s *evidenceServer) addProofsOfPossession(report *types.ForkReport) *types.ForkReport {
	if len(report.ProofsOfPossession) > 0 {
		return report
	}
	proofs, err := s.config.Prover.ListProofsOfPossession(report.ListSigners())
	if err != nil {
		return report // After a restore, the ledger can lack a signer.
	}
	completed := *report
	completed.ProofsOfPossession = proofs
	return &completed
}
