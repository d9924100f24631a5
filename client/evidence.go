package client

import (
	"context"
	"encoding/json"
	"slices"

	"marlowe.example/marrow/types"
)

// SubmitEvidence shows any number of votes and evidence records to a node, and
// returns once each is on a node's disk or refused.
func (c *Client) SubmitEvidence(ctx context.Context, submission EvidenceRequest) (*EvidenceResponse, error) {
	votes, err := submitDocuments(ctx, c, submission.Votes, func(votes []types.Aggregate) EvidenceRequest { return EvidenceRequest{Votes: votes} })
	if err != nil {
		return nil, err
	}
	evidence, err := submitDocuments(ctx, c, submission.Evidence, func(records []types.Evidence) EvidenceRequest { return EvidenceRequest{Evidence: records} })
	if err != nil {
		return nil, err
	}
	return &EvidenceResponse{Votes: votes, Evidence: evidence}, nil
}

// SubmitForkReport shows report to a node, which halts and passes the fork on. SubmitEvidence takes its evidence.
func (c *Client) SubmitForkReport(ctx context.Context, report *types.ForkReport) (result *ForkReportResult, err error) {
	body, err := json.Marshal(report.OmitSetProofs())
	if err != nil {
		return nil, err
	}
	err = c.retry(ctx, func(current *attempt) (err error) {
		result, err = fetchJSON[ForkReportResult](ctx, c.nodePool, current, request{path: "/v1/fork-report", body: body})
		return err
	})
	return result, err
}

// submitDocuments sends documents in order. After a retryable result it resumes from that document.
func submitDocuments[T any](ctx context.Context, c *Client, documents []T, buildRequest func([]T) EvidenceRequest) ([]EvidenceResult, error) {
	results := make([]EvidenceResult, 0, len(documents))
	err := c.retry(ctx, func(current *attempt) error {
		for chunk := range slices.Chunk(documents[len(results):], MaxDocumentsPerRequest) {
			body, err := json.Marshal(buildRequest(chunk))
			if err != nil {
				return permanentError{err}
			}
			response, err := fetchJSON[EvidenceResponse](ctx, c.nodePool, current, request{path: "/v1/evidence", body: body})
			if err != nil {
				return err
			}
			answers := slices.Concat(response.Votes, response.Evidence)
			if err := checkCount("results", len(answers), len(chunk)); err != nil {
				return err
			}
			for _, answer := range answers {
				if answer.Error != nil && answer.Error.IsRetryable() {
					return answer.Error
				}
				results, current.hasProgressed = append(results, answer), true
			}
		}
		return nil
	})
	return results, err
}
