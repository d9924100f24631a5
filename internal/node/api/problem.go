package api

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/node/ingress"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/history"
)

// Huma's only hook for its own errors, and for their schema, is this global.
func init() {
	huma.NewError = func(status int, message string, causes ...error) huma.StatusError {
		code := apitypes.CodeInvalidRequest
		if status >= http.StatusInternalServerError {
			code = apitypes.CodeInternal
		}
		if cause := errors.Join(causes...); cause != nil {
			message = cause.Error()
		}
		return apitypes.NewProblem(code, "%.500s", message)
	}
}

var errRequestEnded = apitypes.NewProblem(apitypes.CodeNotReady, "the request timed out, or the node is shutting down")

// reportProblem converts err for the client, and counts it.
func (s *Server) reportProblem(err error) *apitypes.Problem {
	problem, isProblem := errors.AsType[*apitypes.Problem](err)
	switch {
	case isProblem:
	case errors.Is(err, ledger.ErrUnknownAccount), errors.Is(err, ledger.ErrUnknownMember):
		problem = ingress.DescribeLedgerError(err)
	case errors.Is(err, history.ErrPruned), errors.Is(err, blockstore.ErrPruned):
		problem = apitypes.NewProblem(apitypes.CodePruned, "%v", err)
	// Handlers check heights against the tip first, so the store lacks only what backfill will fetch.
	case errors.Is(err, history.ErrUnavailable), errors.Is(err, history.ErrNotFound), errors.Is(err, blockstore.ErrNotFound):
		problem = apitypes.NewProblem(apitypes.CodeHistoryIncomplete, "%v", err)
		problem.IsBodyMissing = errors.Is(err, history.ErrBodyMissing) && s.config.Node.GetStatus().ArePeersMissingBodies
	case errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		problem = errRequestEnded
	default:
		s.config.Logger.Error("API request failed", "error", err)
		problem = apitypes.NewProblem(apitypes.CodeInternal, "the request failed; the node's log has the cause")
	}
	s.metrics.countProblem(problem)
	return problem
}

const retryAfterSeconds = "1"

func setRetryAfter(w http.ResponseWriter) { w.Header().Set("Retry-After", retryAfterSeconds) }

func (f *Front) writeProblem(w http.ResponseWriter, err error) {
	problem := f.access.ReportProblem(err)
	if problem.IsRetryable() {
		setRetryAfter(w)
	}
	w.Header().Set("Content-Type", problem.ContentType(""))
	w.WriteHeader(problem.Status)
	_ = json.NewEncoder(w).Encode(problem) // A write fails only if the client is gone.
}
