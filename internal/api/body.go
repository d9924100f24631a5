package api

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync"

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

	bodyReaders = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, maxPreallocatedBytes) }}
)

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
		err = apitypes.NewProblem(apitypes.CodeInvalidRequest, "read the request body: %v", err)
	}
	return count, err
}

func (b *meteredBody) readAll(declaredBytes int64) ([]byte, error) {
	if declaredBytes > apitypes.MaxRequestBytes {
		return nil, errBodyTooLarge
	}
	reader := bodyReaders.Get().(*bufio.Reader)
	reader.Reset(b)
	defer bodyReaders.Put(reader)
	defer reader.Reset(nil)
	prefix, err := reader.Peek(minBulkRequestBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if b.policy.checkPrefix != nil {
		if err := b.policy.checkPrefix(prefix); err != nil {
			// A client that cannot finish its write may never read the refusal.
			_, _ = reader.Discard(apitypes.MaxRequestBytes)
			return nil, err
		}
	}
	buffer := bytes.NewBuffer(make([]byte, 0, min(declaredBytes, maxPreallocatedBytes)+bytes.MinRead))
	_, err = buffer.ReadFrom(reader)
	return buffer.Bytes(), err
}

// postHandler returns the body of the response to a request with body, and may add to its header.
type postHandler func(header http.Header, request *http.Request, body []byte) ([]byte, error)

func (s *Server) servePost(p *policy, w http.ResponseWriter, r *http.Request, handle postHandler) {
	body := meteredBody{source: r.Body, policy: p}
	defer func() { p.bodyBytes.Add(-body.sizeBytes) }()
	data, err := body.readAll(r.ContentLength)
	if err == nil {
		data, err = handle(w.Header(), r, data)
	}
	if err != nil {
		s.writeProblem(w, err)
		return
	}
	extendWriteDeadline(w)
	w.Header().Set("Content-Type", mediaTypeJSON)
	w.Header().Set("Content-Length", strconv.Itoa(len(data)))
	_, _ = w.Write(data) // A write fails only if the client is gone.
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
