package api

import (
	"context"
	"errors"
	"net/http"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

// maxLookupCommas allows for IDs that consist of commas.
const maxLookupCommas = apitypes.MaxIDsPerLookup * (types.MaxIDBytes + 2)

// lookUp is Ingress.Lookup for a member that exists, with the disputed answers marked.
func (s *outcomeServer) lookUp(ctx context.Context, query *apitypes.LookupRequest) ([]apitypes.Lookup, error) {
	lookups, err := s.config.Ingress.Lookup(ctx, query)
	if err != nil {
		return nil, err
	}
	for index := range lookups {
		if !lookups[index].Status.IsFinal() {
			if err := s.checkRecovered(); err != nil {
				return nil, err
			}
		}
		lookups[index].IsDisputed = s.isDisputed(lookups[index].GetAnswerHeight())
	}
	if problem, isUnknown := errors.AsType[*apitypes.Problem](checkMember(s.config.Ledger.Registry(), query.Member)); isUnknown {
		return nil, s.replaceOutdatedRefusal(problem)
	}
	return lookups, nil
}

func (s *outcomeServer) lookUpOutcomes(r *http.Request, query *apitypes.LookupRequest) (*apitypes.LookupResponse, error) {
	lookups, err := s.lookUp(r.Context(), query)
	if err != nil {
		return nil, err
	}
	return s.config.Ingress.BuildLookupResponse(lookups)
}

type outcomeInput struct {
	FromEraQuery
	Member string    `path:"member"`
	ID     string    `query:"id" required:"true"`
	Expiry time.Time `query:"expiry" doc:"The latest expiry with which the caller has signed the ID"`
}

func (s *outcomeServer) getOutcome(ctx context.Context, input *outcomeInput) (*apitypes.Lookup, error) {
	lookups, err := s.lookUp(ctx, &apitypes.LookupRequest{Member: input.Member, IDs: []string{input.ID}, Expiry: input.Expiry})
	if err != nil {
		return nil, err
	}
	for _, receipt := range lookups[0].ListReceipts() {
		if receipt.Finality, receipt.Steps, err = s.proveBlock(ctx, input.FromEra, receipt.Finality); err != nil {
			return nil, err
		}
	}
	return &lookups[0], nil
}
