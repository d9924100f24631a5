package api

import (
	"bytes"
	"errors"
	"io"
	"math"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/base/strictjson"
	"marlowe.example/marrow/internal/format/submitjson"
)

const (
	// maxBodyBytesPerPolicy bounds the bodies of one policy's requests in progress, unless it has a larger limit.
	maxBodyBytesPerPolicy = 64 << 20
	// A body is exempt up to maxUnchargedBytes, which holds a few transfers.
	maxUnchargedBytes = 2 << 10
	// maxSmallAnswerBytes is the buffer of an HTTP/2 response, which holds a few outcomes with their proofs.
	maxSmallAnswerBytes = 4 << 10
)

var (
	errBodyTooLarge = apitypes.NewProblem(apitypes.CodeTooLarge, "the request body exceeds the limit of %d bytes", apitypes.MaxRequestBytes)
	errBodyBudget   = apitypes.NewProblem(apitypes.CodeOverloaded, "the server is at its limit of request bodies")

	responseBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}
)

func newBodyProblem(err error) error { return newInvalidRequest("read the request body: %v", err) }

// meteredBody charges a body to its policy as it arrives, so a declared length reserves nothing.
type meteredBody struct {
	source    io.Reader
	policy    *policy
	exchange  *exchange
	sizeBytes int64
	// chargedBytes is the part of policy.bodyBytes, which the stallMonitor can release.
	chargedBytes atomic.Int64
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	count, err := b.source.Read(buffer)
	if b.sizeBytes += int64(count); b.sizeBytes%progressBytes < int64(count) {
		b.exchange.monitor.recordProgress(b.exchange)
	}
	if count > 0 && !b.chargeBytes(int64(count)) {
		return count, errBodyBudget
	}
	if b.sizeBytes > apitypes.MaxRequestBytes {
		return count, errBodyTooLarge
	}
	if err != nil && !errors.Is(err, io.EOF) {
		err = newBodyProblem(err)
	}
	return count, err
}

func (b *meteredBody) checkPrefix(prefix []byte) error {
	if b.policy.checkPrefix == nil {
		return nil
	}
	return b.policy.checkPrefix(b.exchange, prefix)
}

// chargeBytes reports whether the body may grow by count bytes. Beyond the policy's limit it displaces stalled
// bodies. If there are none, only a body below an equal share may grow, up to twice the limit.
func (b *meteredBody) chargeBytes(count int64) bool {
	p, chargedBytes := b.policy, b.chargedBytes.Add(count)
	if chargedBytes == count {
		p.bodyCount.Add(1)
		b.exchange.monitor.indexChargedBody(b.exchange)
	}
	b.exchange.chargeBody(count)
	limitBytes := max(p.maxBodyBytes, maxBodyBytesPerPolicy)
	for p.bodyBytes.Add(count); p.bodyBytes.Load() > limitBytes; {
		if !b.exchange.monitor.abortStalledBody(p) {
			return chargedBytes*p.bodyCount.Load() <= limitBytes && p.bodyBytes.Load() <= 2*limitBytes
		}
	}
	return true
}

// releaseBytes may be called repeatedly, and concurrently with Read.
func (b *meteredBody) releaseBytes() {
	if chargedBytes := b.chargedBytes.Swap(0); chargedBytes > 0 {
		b.policy.bodyBytes.Add(-chargedBytes)
		b.policy.bodyCount.Add(-1)
	}
}

func (b *meteredBody) readAll(declaredBytes int64) ([]byte, error) {
	if declaredBytes > apitypes.MaxRequestBytes {
		return nil, errBodyTooLarge
	}
	b.exchange.monitor.beginWait(b.exchange, b, 0)
	defer b.exchange.monitor.endWait(b.exchange)
	if b.exchange.request.ProtoMajor == 2 {
		defer time.AfterFunc(readTimeout, b.exchange.expireRead).Stop()
	}
	if 0 <= declaredBytes && declaredBytes <= max(maxUnchargedBytes, b.policy.smallBodyBytes) {
		// The limit on concurrent requests bounds small bodies, so large ones cannot displace them.
		b.exchange.chargeBody(declaredBytes)
		body := make([]byte, declaredBytes)
		if _, err := io.ReadFull(b.source, body); err != nil {
			return nil, newBodyProblem(err)
		}
		return body, b.checkPrefix(body)
	}
	body, err := b.readUpTo(nil, minBulkRequestBytes, declaredBytes)
	if err != nil {
		return nil, err
	}
	if err := b.checkPrefix(body); err != nil {
		releaseBodyBuffer(body)
		// A client that cannot finish its write may never read the refusal.
		_, _ = io.CopyN(io.Discard, b.source, apitypes.MaxRequestBytes)
		return nil, err
	}
	if len(body) < minBulkRequestBytes {
		return body, nil
	}
	return b.readUpTo(body, math.MaxInt, declaredBytes)
}

// readUpTo appends to body until it has maxBytes or the input ends. The buffer grows only with the charged
// bytes. One that is too large for a pool does not grow beyond declaredBytes, unless that is negative.
func (b *meteredBody) readUpTo(body []byte, maxBytes int, declaredBytes int64) ([]byte, error) {
	for len(body) < maxBytes {
		if len(body) == cap(body) {
			capacity := max(bufferGrowthFactor*len(body), maxUnchargedBytes)
			if declaredBytes >= int64(len(body)) && findBodyPool(capacity) == nil {
				capacity = min(capacity, int(declaredBytes)+1) // The last read needs a byte to report the end.
			}
			body = growBodyBuffer(body, capacity)
		}
		count, err := b.Read(body[len(body):min(cap(body), maxBytes)])
		if body = body[:len(body)+count]; errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
	}
	return body, nil
}

// postHandler returns the response to a request with body.
type postHandler func(request *http.Request, body []byte) (response any, err error)

func (s *Server) servePost(p *policy, w http.ResponseWriter, r *http.Request, handle postHandler) {
	body := meteredBody{source: r.Body, policy: p, exchange: getExchange(r)}
	defer body.releaseBytes()
	data, err := body.readAll(r.ContentLength)
	body.exchange.discardBody()
	if err == nil {
		err = s.enterBudget(r, len(data))
	}
	var response any
	if err == nil {
		response, err = handle(r, data)
	}
	if err != nil {
		body.releaseBytes()
	}
	if p.paceAnswer != nil {
		p.paceAnswer(r.Context(), body.exchange.attempt, max(r.ContentLength, 0), response, err)
	} else if errors.Is(err, errBodyBudget) {
		// No worker bounds the reading of bodies, so this refusal takes as long as one after a queue.
		select {
		case <-time.After(maxReadQueueDelay):
		case <-r.Context().Done():
		}
	}
	if err == nil {
		err = s.writeJSON(w, response)
	}
	if err != nil {
		body.exchange.isSmallAnswer = apitypes.GetCode(err) == apitypes.CodeOverloaded
		s.writeProblem(w, err)
	}
}

// writeJSON fails only before it has written anything.
func (s *Server) writeJSON(w http.ResponseWriter, response any) error {
	if err := s.checkUnsuspected(findAnswerHeight(response)); err != nil {
		return err
	}
	buffer := responseBuffers.Get().(*bytes.Buffer)
	defer responseBuffers.Put(buffer)
	buffer.Reset()
	submitted, isSubmitted := response.(*apitypes.SubmitResponse)
	if !isSubmitted {
		if err := json.MarshalWrite(buffer, response); err != nil {
			return err
		}
	} else if encoded, err := submitjson.AppendResponse(buffer.AvailableBuffer(), submitted); err != nil {
		return err
	} else {
		*buffer = *bytes.NewBuffer(encoded)
	}
	if disputed := s.formatDisputedHeader(response); disputed != "" {
		w.Header().Set(apitypes.DisputedHeader, disputed)
	}
	if isSubmitted && countOverloaded(submitted) > 0 {
		setRetryAfter(w)
	}
	w.Header().Set("Content-Type", mediaTypeJSON)
	w.Header().Set("Content-Length", strconv.Itoa(buffer.Len()))
	if e, isExchange := w.(*exchange); isExchange {
		e.isSmallAnswer = isSubmitted && buffer.Len() <= maxSmallAnswerBytes
	}
	_, _ = w.Write(buffer.Bytes()) // A write fails only if the client is gone.
	return nil
}

// decodeBody decodes strictly. maxCommas bounds the number of array elements before any is allocated.
func decodeBody(body []byte, maxCommas int, destination any) error {
	if commaCount := bytes.Count(body, []byte{','}); commaCount > maxCommas {
		return apitypes.NewProblem(apitypes.CodeTooLarge, "the request body has %d JSON values, the limit is %d", commaCount+1, maxCommas+1)
	}
	if err := strictjson.Decode(body, destination); err != nil {
		return apitypes.NewProblem(apitypes.CodeInvalidRequest, "decode the request body: %.300v", err)
	}
	return nil
}
