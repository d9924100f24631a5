package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"marlowe.example/marrow/internal/base/strictjson"
	"marlowe.example/marrow/types"
)

const (
	maxResponseBytes   = 320 << 20
	maxProblemBytes    = 64 << 10
	downloadChunkBytes = 64 << 10
	// maxPreallocatedBytes bounds what a Content-Length header alone makes the client allocate.
	maxPreallocatedBytes = 1 << 20
)

var (
	// ErrInvalidResponse reports a response that is malformed or fails verification.
	ErrInvalidResponse = errors.New("invalid response")

	errAttemptTimeout = errors.New("request timed out")
)

// request describes one HTTP request. A body makes it a POST.
type request struct {
	path string
	body []byte
	// wait is how long the node may hold the request on purpose.
	wait time.Duration
	// isUnproven is set if no proof ties the whole answer to the genesis.
	isUnproven bool
	// isDownload is set if the response counts for Config.OnDownload.
	isDownload bool
	// retiresConnection keeps later requests off the connection.
	retiresConnection bool
}

// send makes one request and passes the body of a successful response to consume.
func (c *nodePool) send(ctx context.Context, current *attempt, r request, consume func(body io.Reader, sizeBytes int64) error) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer func() {
		// HTTP/2 reports a cancellation without its cause.
		if errors.Is(err, context.Canceled) && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		if cancel(nil); err != nil {
			current.isNetworkChecked.Store(false)
		}
	}()
	httpRequest, err := c.buildRequest(ctx, current, r)
	if err != nil {
		return permanentError{err}
	}
	monitor := c.startWatchdog(current, c.config.AttemptTimeout+r.wait, cancel)
	defer monitor.stop()

	response, err := current.redials.roundTrip(c.config.Transport, httpRequest)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	now := time.Now()
	if current.answeredAt.Store(&now); monitor.measureSilence() > c.config.AttemptTimeout/2+r.wait {
		current.answeredLateAt.Store(&now)
	}
	if isHTTP2 := response.ProtoMajor == 2; isHTTP2 != current.usesHTTP2.Load() {
		current.usesHTTP2.Store(isHTTP2)
	}
	monitor.body = response.Body
	if err := c.checkNetwork(ctx, current.endpoint, r, response); err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return readProblem(response.StatusCode, monitor)
	}
	current.disputedHeight = 0
	if text := response.Header.Get(DisputedHeader); text != "" {
		if current.disputedHeight, err = strconv.ParseUint(text, 10, 64); err != nil {
			return markInvalid(err)
		}
	}
	return consume(monitor, response.ContentLength)
}

func (c *nodePool) buildRequest(ctx context.Context, current *attempt, r request) (*http.Request, error) {
	method := http.MethodGet
	if r.body != nil {
		method = http.MethodPost
	}
	httpRequest, err := http.NewRequestWithContext(ctx, method, current.baseURL+r.path, bytes.NewReader(r.body))
	if err != nil {
		return nil, err
	}
	if httpRequest.Close = r.retiresConnection; r.body != nil {
		httpRequest.Header.Set("Content-Type", "application/json")
	}
	if c.config.Token != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+c.config.Token)
	}
	httpRequest.Header.Set(ClientVersionHeader, strconv.Itoa(int(types.MaxProtocolVersion())))
	if c.config.AllowsStaleReads {
		httpRequest.Header.Set(AllowStaleHeader, "true")
	}
	if current.followsOverload {
		httpRequest.Header.Set(RetryHeader, "true")
	}
	if current.requiresReady {
		httpRequest.Header.Set(RequireReadyHeader, "true")
	}
	if height := max(c.verifiedHeight.Load(), current.minHeight); height > 0 {
		httpRequest.Header.Set(MinHeightHeader, strconv.FormatUint(height, 10))
	}
	return httpRequest, nil
}

// readProblem returns the error that a response with status describes.
func readProblem(status int, body io.Reader) error {
	data, err := io.ReadAll(io.LimitReader(body, maxProblemBytes))
	if err != nil {
		return err
	}
	problem := new(Problem)
	isProblem := json.Unmarshal(data, problem) == nil && problem.Code != ""
	problem.Status, problem.IsRemote = status, true
	switch {
	case isProblem && isOutcomeError(problem):
		return fmt.Errorf("%w: the problem %s of a whole request, which only an outcome can have", ErrInvalidResponse, problem.Code)
	case isProblem:
		return problem
	case problem.IsRetryable():
		return fmt.Errorf("HTTP status %d: %.200q", status, data)
	default:
		return fmt.Errorf("%w: HTTP status %d: %.200q", ErrInvalidResponse, status, data)
	}
}

// downloadProgress is a writer that calls onChunk for each downloadChunkBytes.
type downloadProgress struct {
	onChunk         func()
	unreportedBytes int
}

func (p *downloadProgress) Write(data []byte) (int, error) {
	for p.unreportedBytes += len(data); p.unreportedBytes >= downloadChunkBytes; p.unreportedBytes -= downloadChunkBytes {
		p.onChunk()
	}
	return len(data), nil
}

// fetchBytes makes one request and returns the response's body.
func (c *nodePool) fetchBytes(ctx context.Context, current *attempt, r request) ([]byte, error) {
	var buffer bytes.Buffer
	err := c.send(ctx, current, r, func(body io.Reader, sizeBytes int64) error {
		buffer.Grow(int(min(sizeBytes, maxPreallocatedBytes)) + bytes.MinRead)
		if r.isDownload && current.isFirstOnNode && c.config.OnDownload != nil {
			body = io.TeeReader(body, &downloadProgress{onChunk: c.config.OnDownload})
		}
		_, err := buffer.ReadFrom(io.LimitReader(body, maxResponseBytes))
		return err
	})
	return buffer.Bytes(), err
}

// fetchJSON makes one request and decodes its response.
func fetchJSON[T any](ctx context.Context, c *nodePool, current *attempt, r request) (*T, error) {
	data, err := c.fetchBytes(ctx, current, r)
	if err != nil {
		return nil, err
	}
	response := new(T)
	return response, decodeResponse(data, response)
}

func decodeResponse(data []byte, response any) error {
	if err := strictjson.CheckMemory(data, response); err != nil {
		return markInvalid(err)
	}
	return markInvalid(json.Unmarshal(data, response))
}

func markInvalid(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrInvalidResponse, err)
}

// callChecked sends body (nil for a GET) with failover until a response passes check.
func callChecked[T any](ctx context.Context, c *nodePool, path string, body any, check func(*attempt, *T) error) (response *T, err error) {
	r := request{path: path, isUnproven: path != statusPath}
	if body != nil {
		if r.body, err = json.Marshal(body); err != nil {
			return nil, err
		}
	}
	err = c.retry(ctx, func(current *attempt) (err error) {
		if response, err = fetchJSON[T](ctx, c, current, r); err != nil {
			return err
		}
		if err := c.checkDispute(current); err != nil || check == nil {
			return err
		}
		return check(current, response)
	})
	if err != nil {
		return nil, err
	}
	return response, nil
}

// getJSON reads the formatted path with failover.
func getJSON[T any](ctx context.Context, c *nodePool, pathFormat string, arguments ...any) (*T, error) {
	return callChecked[T](ctx, c, fmt.Sprintf(pathFormat, arguments...), nil, nil)
}
