package api

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/internal/node/limiter"
)

// exchange is the writer of one request. It tells the stallMonitor when the request waits for its client.
type exchange struct {
	http.ResponseWriter
	monitor *stallMonitor
	// connection is nil if the request has not come through Serve.
	connection *connection
	request    *http.Request
	// limiter has given the request a permit, or is nil. wait belongs to the monitor's mutex.
	limiter *limiter.Limiter
	wait    clientWait
	// budget is that of the route. endLease is nil unless the request holds a worker of class.
	budget   *routeBudget
	endLease func()
	class    readClass
	// While all unsent responses fit in maxBytesWithoutPermit, Write releases the permit, so that a slow reader blocks nobody.
	maxBytesWithoutPermit int64
	// creditEnd is the duration after startTime until which the bytes that the client has read keep it from counting as stalled.
	startTime time.Time
	creditEnd atomic.Int64
	// hasBufferedData is set if net/http may hold bytes of the response.
	hasBufferedData bool
	// isSmallAnswer is set if the whole response fits in the memory that its stream is charged for.
	isSmallAnswer bool
	// chargedBytes is the request's part of its connection's memory.
	chargedBytes  int64
	hasUnreadBody bool
	attempt       submissionAttempt

	// mutex keeps abort from using the writer after the handler has returned.
	mutex                 sync.Mutex
	isFinished, isAborted bool
}

type exchangeKey struct{}

func getExchange(r *http.Request) *exchange { return getContextExchange(r.Context()) }

func getContextExchange(ctx context.Context) *exchange { return ctx.Value(exchangeKey{}).(*exchange) }

// serveExchange calls the handler with an exchange.
func (f *Front) serveExchange(w http.ResponseWriter, r *http.Request, handler http.Handler) {
	e := &exchange{ResponseWriter: w, monitor: &f.stalls, connection: getConnection(r.Context()), request: r, startTime: time.Now()}
	headerBytes := measureHeaders(r)
	if e.connection != nil {
		e.beginUsage(handlerBytes + headerBytes)
		defer e.endUsage()
	}
	if headerBytes > maxUnchargedHeaderBytes {
		usedBytes, limitBytes := f.selectHeaderLimit(r)
		defer usedBytes.Add(-headerBytes)
		if usedBytes.Add(headerBytes) > limitBytes {
			// A refusal would hold the headers until the client has read it.
			e.closeConnection()
			return
		}
	}
	defer e.finish()
	if r.Method != http.MethodPost {
		e.discardBody()
	}
	handler.ServeHTTP(e, r.WithContext(context.WithValue(r.Context(), exchangeKey{}, e)))
}

// beginUsage charges the request to its connection until endUsage.
func (e *exchange) beginUsage(sizeBytes int64) {
	e.connection.plaintext.isInRequest.Store(true)
	// The Go client probes the status up to four times per second while its submissions wait.
	if path := e.request.URL.Path; path != submitPath && path != statusPath {
		e.connection.plaintext.recordOtherRequest()
	}
	e.hasUnreadBody = e.connection.plaintext.isHTTP2.Load()
	// net/http parses a trailer after the body, if HTTP/2 has declared one or the body is chunked.
	if len(e.request.Trailer)+len(e.request.TransferEncoding) > 0 {
		sizeBytes += trailerBytes
	}
	e.chargedBytes = sizeBytes
	e.connection.changeUsage(sizeBytes, 1)
}

func (e *exchange) endUsage() {
	e.discardBody()
	e.connection.changeUsage(-e.chargedBytes, -1)
}

// chargeBody moves sizeBytes of the body from the connection's unread input to the request's memory, until the request ends.
func (e *exchange) chargeBody(sizeBytes int64) {
	if e.hasUnreadBody {
		e.connection.plaintext.changeUnreadInput(0, -sizeBytes)
	}
	e.chargedBytes += bufferGrowthFactor * sizeBytes
	e.connection.chargeMemory(bufferGrowthFactor * sizeBytes)
}

// discardBody frees the megabyte that HTTP/2 buffers of a body that no handler reads.
func (e *exchange) discardBody() {
	if e.hasUnreadBody {
		_ = e.request.Body.Close() // It returns no error under HTTP/2.
		e.hasUnreadBody = false
		e.connection.plaintext.changeUnreadInput(-1, 0)
	}
}

// Unwrap serves http.ResponseController.
func (e *exchange) Unwrap() http.ResponseWriter { return e.ResponseWriter }

func (e *exchange) Write(data []byte) (writtenBytes int, err error) {
	e.releaseWorker()
	if e.maxBytesWithoutPermit > 0 && e.monitor.canHoldResponse(len(data), e.maxBytesWithoutPermit) {
		e.releasePermit()
	}
	e.monitor.beginWait(e, nil, len(data))
	defer e.monitor.endWait(e)
	e.connection.chargeMemory(int64(len(data)))
	defer e.connection.chargeMemory(-int64(len(data)))
	e.hasBufferedData = true
	e.discardBody()
	for chunk := range slices.Chunk(data, progressBytes) {
		if writtenBytes > 0 || (e.request.ProtoMajor == 2 && !e.isSmallAnswer) {
			e.extendDeadline()
		}
		count, err := e.ResponseWriter.Write(chunk)
		if writtenBytes += count; err != nil {
			return writtenBytes, err
		}
		elapsed, credit := time.Since(e.startTime), stallTimeout*time.Duration(count)/progressBytes
		e.creditEnd.Store(int64(min(max(time.Duration(e.creditEnd.Load()), elapsed)+credit, elapsed+maxReadCredit)))
	}
	return writtenBytes, nil
}

// extendDeadline records progress, and gives the next chunk its own writeTimeout unless the request is aborted.
func (e *exchange) extendDeadline() {
	e.monitor.recordProgress(e)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.isAborted {
		extendWriteDeadline(e.ResponseWriter)
	}
}

// FlushError serves http.ResponseController.
func (e *exchange) FlushError() error {
	e.releaseWorker()
	e.monitor.beginWait(e, nil, 0)
	defer e.monitor.endWait(e)
	e.hasBufferedData = false
	return http.NewResponseController(e.ResponseWriter).Flush()
}

// flushStream sends the rest of an HTTP/2 response, for which net/http would otherwise wait after
// the handler has returned. Under HTTP/1.1 the limit of connections bounds that. A small answer is
// left to net/http, which then ends the stream in the same frame.
func (e *exchange) flushStream() {
	if e.request.ProtoMajor == 2 && e.hasBufferedData && !e.isSmallAnswer {
		_ = e.FlushError() // It fails only if the client is gone.
	}
}

func (e *exchange) finish() {
	e.flushStream()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isFinished = true
}

// abort makes the request's reads and writes fail. That takes a frame under HTTP/2, which a client that does
// not read its socket never gets, so the connection is closed if the request has not finished after stallTimeout.
func (e *exchange) abort() {
	e.runUnlessFinished(func() {
		e.isAborted = true
		controller, past := http.NewResponseController(e.ResponseWriter), time.Unix(1, 0)
		// These fail only for a closed connection.
		_, _ = controller.SetReadDeadline(past), controller.SetWriteDeadline(past)
	})
	time.AfterFunc(stallTimeout, func() { e.runUnlessFinished(e.closeConnection) })
}

// expireRead fails the reads of the body.
func (e *exchange) expireRead() {
	e.runUnlessFinished(func() {
		// It fails only for a closed connection.
		_ = http.NewResponseController(e.ResponseWriter).SetReadDeadline(time.Unix(1, 0))
	})
}

func (e *exchange) runUnlessFinished(action func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.isFinished {
		action()
	}
}

func (e *exchange) closeConnection() {
	if e.connection != nil {
		_ = e.connection.Close() // It fails if the client has closed it.
	}
}
