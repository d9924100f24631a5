package api

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/base/strictjson"
)

const (
	// maxBodyBytesPerPolicy bounds the bodies of all requests in progress under one policy.
	maxBodyBytesPerPolicy = 64 << 20
	// maxPreallocatedBytes bounds what a Content-Length header alone makes the node allocate.
	maxPreallocatedBytes = 32 << 10
)

var (
	errBodyTooLarge = apitypes.NewProblem(apitypes.CodeTooLarge, "the request body exceeds the limit of %d bytes", apitypes.MaxRequestBytes)
	errBodyBudget   = apitypes.NewProblem(apitypes.CodeOverloaded, "the requests in progress exceed the limit of %d bytes", maxBodyBytesPerPolicy)

	responseBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}
	bodyReaders     = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, maxPreallocatedBytes) }}
)

func newBodyProblem(err error) error { return newInvalidRequest("read the request body: %v", err) }

// meteredBody charges a body to its policy as it arrives, so a declared length reserves nothing.
type meteredBody struct {
	source    io.Reader
	policy    *policy
	sizeBytes int64
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	count, err := b.source.Read(buffer)
	b.sizeBytes += int64(count)
	if b.policy.bodyBytes.Add(int64(count)) > maxBodyBytesPerPolicy {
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
	return b.policy.checkPrefix(prefix)
}

// releaseBytes may be called repeatedly.
func (b *meteredBody) releaseBytes() {
	b.policy.bodyBytes.Add(-b.sizeBytes)
	b.sizeBytes = 0
}

func (b *meteredBody) readAll(declaredBytes int64) ([]byte, error) {
	if declaredBytes > apitypes.MaxRequestBytes {
		return nil, errBodyTooLarge
	}
	if 0 <= declaredBytes && declaredBytes < minBulkRequestBytes {
		// The limit on concurrent requests bounds small bodies, so large ones cannot displace them.
		body := make([]byte, declaredBytes)
		if _, err := io.ReadFull(b.source, body); err != nil {
			return nil, newBodyProblem(err)
		}
		return body, b.checkPrefix(body)
	}
	reader := bodyReaders.Get().(*bufio.Reader)
	reader.Reset(b)
	defer bodyReaders.Put(reader)
	defer reader.Reset(nil)
	prefix, err := reader.Peek(minBulkRequestBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if err := b.checkPrefix(prefix); err != nil {
		// A client that cannot finish its write may never read the refusal.
		reader.Reset(b.source)
		_, _ = reader.Discard(apitypes.MaxRequestBytes)
		return nil, err
	}
	buffer := bytes.NewBuffer(make([]byte, 0, min(declaredBytes, maxPreallocatedBytes)+bytes.MinRead))
	_, err = buffer.ReadFrom(reader)
	return buffer.Bytes(), err
}

// postHandler returns the response to a request with body.
type postHandler func(request *http.Request, body []byte) (response any, err error)

func (s *Server) servePost(p *policy, w http.ResponseWriter, r *http.Request, handle postHandler) {
	body := meteredBody{source: r.Body, policy: p}
	defer body.releaseBytes()
	data, err := body.readAll(r.ContentLength)
	var response any
	if err == nil {
		response, err = handle(r, data)
	}
	if err != nil {
		body.releaseBytes()
	}
	if p.paceAnswer != nil {
		p.paceAnswer(r.Context(), max(r.ContentLength, 0), response, err)
	}
	if err == nil {
		err = s.writeJSON(w, response)
	}
	if err != nil {
		s.writeProblem(w, err)
	}
}

// writeJSON fails only before it has written anything.
func (s *Server) writeJSON(w http.ResponseWriter, response any) error {
	buffer := responseBuffers.Get().(*bytes.Buffer)
	defer responseBuffers.Put(buffer)
	buffer.Reset()
	if err := json.MarshalWrite(buffer, response); err != nil {
		return err
	}
	if disputed := s.formatDisputedHeader(response); disputed != "" {
		w.Header().Set(apitypes.DisputedHeader, disputed)
	}
	if submitted, isSubmitted := response.(*apitypes.SubmitResponse); isSubmitted && countOverloaded(submitted) > 0 {
		setRetryAfter(w)
	}
	w.Header().Set("Content-Type", mediaTypeJSON)
	w.Header().Set("Content-Length", strconv.Itoa(buffer.Len()))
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
