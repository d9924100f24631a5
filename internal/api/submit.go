package api

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/types"
)

// maxLookupCommas allows for IDs that consist of commas.
const maxLookupCommas = client.MaxIDsPerLookup * (types.MaxIDBytes + 2)

// encodedTransaction defers a base64 error, so that it refuses one transaction and not the request.
type encodedTransaction struct {
	bytes []byte
	err   error
}

func (t *encodedTransaction) UnmarshalText(text []byte) error {
	if t.bytes, t.err = base64.StdEncoding.AppendDecode(nil, text); t.err != nil {
		t.bytes = nil
	}
	return nil
}

func (s *Server) submitTransactions(r *http.Request, body []byte) ([]byte, error) {
	if err := s.config.Ingress.CheckCapacity(); err != nil {
		return nil, err
	}
	var request struct {
		client.SubmitRequest
		Encoded []encodedTransaction `json:"transactions"`
	}
	if err := decodeBody(body, client.MaxTransactionsPerRequest, &request); err != nil {
		return nil, err
	}
	wait := time.Duration(request.WaitMilliseconds) * time.Millisecond
	if len(request.Encoded) == 0 || wait > client.MaxWait {
		return nil, client.NewProblem(client.CodeInvalidRequest, "request has %d transactions and wait_ms %d, expected at least 1 and at most %d",
			len(request.Encoded), request.WaitMilliseconds, client.MaxWait.Milliseconds())
	}
	transactions := make([][]byte, len(request.Encoded))
	for index, encoded := range request.Encoded {
		transactions[index] = encoded.bytes
	}
	start := time.Now()
	response, err := s.config.Ingress.Submit(r.Context(), transactions, wait)
	if err != nil {
		return nil, err
	}
	for index, encoded := range request.Encoded {
		if encoded.err != nil {
			response.Results[index].Error = client.NewProblem(client.CodeMalformedTransaction, "%v", encoded.err)
		}
	}
	s.metrics.observeSubmission(response, wait > 0, time.Since(start))
	return json.Marshal(response)
}

func (s *Server) lookUpOutcomes(r *http.Request, query *client.LookupRequest) (*client.LookupResponse, error) {
	lookups, err := s.config.Ingress.Lookup(r.Context(), query)
	if err != nil {
		return nil, err
	}
	return s.config.Ingress.BuildLookupResponse(lookups)
}

type outcomeInput struct {
	Member string    `path:"member"`
	ID     string    `query:"id" required:"true"`
	Expiry time.Time `query:"expiry" doc:"The latest expiry with which the caller has signed the ID"`
}

func (s *Server) getOutcome(ctx context.Context, input *outcomeInput) (*client.Lookup, error) {
	lookups, err := s.config.Ingress.Lookup(ctx, &client.LookupRequest{Member: input.Member, IDs: []string{input.ID}, Expiry: input.Expiry})
	if err != nil {
		return nil, err
	}
	if receipt := lookups[0].Receipt; receipt != nil {
		receipt.Eras, err = s.readEras(0, receipt.Finality.Header.Era())
	}
	return &lookups[0], err
}
