package api

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"math/rand/v2"
	"net/http"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/format/submitjson"
)

const (
	// minBulkRequestBytes is about 75 single transfers.
	minBulkRequestBytes     = 16 << 10
	sampledTransactionCount = 8
	// queuedRequestsPerAdmission leaves some goodput to a client whose connection never empties.
	queuedRequestsPerAdmission = 8
)

// encodedTransaction defers a base64 error, so that it refuses one transaction and not the request.
type encodedTransaction struct {
	bytes []byte
	err   error
}

func (t *encodedTransaction) UnmarshalText(text []byte) error {
	decoded := make([]byte, base64.StdEncoding.DecodedLen(len(text)))
	sizeBytes, err := base64.StdEncoding.Decode(decoded, text)
	if *t = (encodedTransaction{err: err}); err == nil {
		t.bytes = decoded[:sizeBytes]
	}
	return nil
}

// submitRequest is apitypes.SubmitRequest with deferred base64 errors.
type submitRequest struct {
	Encoded          []encodedTransaction `json:"transactions"`
	WaitMilliseconds uint32               `json:"wait_ms"`
}

// checkCapacity refuses a request by the prefix of its body. A bulk request is refused whole if
// one of its first transactions would be, and another if all would be, which makes overload cheap.
func (s *Server) checkCapacity(e *exchange, prefix []byte) (err error) {
	if s.config.Ingress.HasKeeperlessMembers() {
		err = s.config.Ingress.CheckKeepers(sampleTransactions(prefix, sampledTransactionCount))
	}
	if e.attempt = s.describeAttempt(e.request, prefix); err == nil && e.attempt.isRetry {
		sizeBytes := base64.StdEncoding.DecodedLen(max(int(e.request.ContentLength), len(prefix)))
		err = s.config.Ingress.AdmitRetry(sampleTransactions(prefix, 1), sizeBytes)
	}
	// A node that admits all that it can read refuses nothing, and the excess waits in the sockets without a bound.
	if err == nil && e.connection != nil && e.connection.reader.hasStandingQueue.Load() && rand.IntN(queuedRequestsPerAdmission) > 0 {
		err = s.config.Ingress.RefuseQueued(sampleTransactions(prefix, 1))
	}
	if err == nil && s.config.Ingress.IsFull() {
		sample := sampleTransactions(prefix, sampledTransactionCount)
		err = s.config.Ingress.CheckCapacity(sample, len(prefix) >= minBulkRequestBytes)
	}
	s.refusals.recordError(s.config.Now, err)
	return err
}

// sampleTransactions decodes up to maxCount transactions at the start of a body. The last can be truncated.
func sampleTransactions(prefix []byte, maxCount int) (sample [][]byte) {
	// The transactions are the only array of a valid request, and base64 has no comma.
	_, elements, _ := bytes.Cut(prefix, []byte("["))
	for element := range bytes.SplitSeq(elements, []byte(",")) {
		var next encodedTransaction
		text := bytes.Trim(element, "\"]} \t\r\n")
		if len(sample) == maxCount || next.UnmarshalText(text[:len(text)/4*4]) != nil || next.err != nil {
			break
		}
		sample = append(sample, next.bytes)
	}
	return sample
}

// decodeSubmission also returns the base64 errors by the index of their transaction.
func decodeSubmission(body []byte) (request apitypes.SubmitRequest, base64Errors map[int]error, _ error) {
	if submitjson.DecodeCompactRequest(body, &request) {
		return request, nil, nil
	}
	var decoded submitRequest
	if err := decodeBody(body, apitypes.MaxTransactionsPerRequest, &decoded); err != nil {
		return request, nil, err
	}
	request, base64Errors = apitypes.SubmitRequest{WaitMilliseconds: decoded.WaitMilliseconds}, map[int]error{}
	for index, encoded := range decoded.Encoded {
		if request.Transactions = append(request.Transactions, encoded.bytes); encoded.err != nil {
			base64Errors[index] = encoded.err
		}
	}
	return request, base64Errors, nil
}

func (s *outcomeServer) submitTransactions(r *http.Request, body []byte) (any, error) {
	request, base64Errors, err := decodeSubmission(body)
	if releaseBodyBuffer(body); err != nil {
		return nil, err
	}
	transactions, wait := request.Transactions, time.Duration(request.WaitMilliseconds)*time.Millisecond
	if len(transactions) == 0 || wait > apitypes.MaxWait {
		return nil, apitypes.NewProblem(apitypes.CodeInvalidRequest, "request has %d transactions and wait_ms %d, expected at least 1 and at most %d",
			len(transactions), request.WaitMilliseconds, apitypes.MaxWait.Milliseconds())
	}
	if accepted := getConnection(r.Context()); accepted != nil && wait > 0 {
		accepted.plaintext.waitingCount.Add(1)
		defer accepted.plaintext.waitingCount.Add(-1)
	} else if accepted != nil {
		accepted.plaintext.recordOtherRequest()
	}
	start := time.Now()
	response, err := s.config.Ingress.Submit(r.Context(), transactions, wait)
	if err == nil {
		// Either can have changed during the wait.
		err = cmp.Or(s.checkUndisputed(response.Height), s.checkClientVersion(r))
	}
	if err != nil {
		s.refusals.recordError(s.config.Now, err)
		return nil, err
	}
	s.refusals.recordResponse(s.config.Now, response)
	if countOverloaded(response) == len(response.Results) {
		return nil, response.Results[0].Error
	}
	for index := range response.Results {
		response.Results[index].Error = s.replaceOutdatedRefusal(response.Results[index].Error)
	}
	for index, err := range base64Errors {
		response.Results[index].Error = apitypes.NewProblem(apitypes.CodeMalformedTransaction, "%v", err)
	}
	s.metrics.observeSubmission(response, wait > 0, time.Since(start))
	return response, nil
}
