package api

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"

	"marlowe.example/marrow/apitypes"
)

const (
	streamBufferBytes = 32 << 10
	heartbeat         = ": heartbeat\n\n"
	heartbeatInterval = 2 * time.Second
)

// Resumption is exported because Huma skips unexported embedded structs.
type Resumption struct {
	LastEventID string `header:"Last-Event-ID" doc:"Overrides cursor"`
}

// streamFormat is the encoding of a stream's events.
type streamFormat struct {
	mediaType   string
	encodeEvent func(buffer *bytes.Buffer, name, id string, data any) error
}

var serverSentEventFormat = streamFormat{mediaTypeEvents, encodeServerSentEvent}

func encodeServerSentEvent(buffer *bytes.Buffer, name, id string, data any) error {
	if id != "" {
		buffer.WriteString("id: " + id + "\n")
	}
	buffer.WriteString("event: " + name + "\ndata: ")
	err := json.MarshalWrite(buffer, data)
	buffer.WriteString("\n\n")
	return err
}

// eventStream writes events. Producers pull from storage at the reader's pace, so
// nothing queues for a slow reader. None holds a worker while it writes or waits.
type eventStream struct {
	ctx           context.Context
	server        *Server
	writer        http.ResponseWriter
	format        streamFormat
	buffer        bytes.Buffer
	hasStarted    bool
	isClientGone  bool
	isHeadRequest bool
	// disputedHeader is the value of apitypes.DisputedHeader, or "" for none.
	disputedHeader string
}

// serveStream runs produce. Its error is an ordinary problem response if nothing
// was sent, and the stream's last event otherwise.
func (s *Server) serveStream(w http.ResponseWriter, r *http.Request, produce func(*eventStream) error) {
	stream := &eventStream{ctx: r.Context(), server: s, writer: w, format: serverSentEventFormat, isHeadRequest: r.Method == http.MethodHead}
	err := produce(stream)
	switch {
	case err != nil && !stream.hasStarted:
		s.writeProblem(w, err)
		return
	case err == nil || stream.isClientGone:
	case r.Context().Err() != nil:
		// A shutdown ends the context too. This problem is not counted, because most often the client has left.
		err = stream.bufferEvent(apitypes.EventProblem, "", errRequestEnded)
	default:
		err = stream.bufferEvent(apitypes.EventProblem, "", s.reportProblem(err))
	}
	if err == nil {
		_ = stream.flush() // A write fails only if the client is gone.
	}
}

func (e *eventStream) start() {
	if !e.hasStarted {
		e.hasStarted = true
		e.writer.Header().Set("Content-Type", e.format.mediaType)
		e.writer.Header().Set("Cache-Control", "no-store")
		// nginx otherwise holds events until its buffer is full.
		e.writer.Header().Set("X-Accel-Buffering", "no")
		if e.disputedHeader != "" {
			e.writer.Header().Set(apitypes.DisputedHeader, e.disputedHeader)
		}
	}
}

func (e *eventStream) bufferEvent(name, id string, data any) error {
	e.start()
	return e.format.encodeEvent(&e.buffer, name, id, data)
}

func (e *eventStream) flush() error {
	defer e.buffer.Reset()
	return e.writeEvents(e.buffer.Bytes())
}

// writeEvents writes encoded events at once. The buffer must hold no earlier ones.
func (e *eventStream) writeEvents(events []byte) error {
	e.start()
	extendWriteDeadline(e.writer)
	_, err := e.writer.Write(events)
	err = cmp.Or(err, http.NewResponseController(e.writer).Flush())
	if err == nil && e.isHeadRequest {
		err = http.ErrBodyNotAllowed // net/http discards the events, so no write would ever fail.
	}
	e.isClientGone = err != nil
	return cmp.Or(err, e.ctx.Err())
}

// sendEvent adds an event, which is written when the buffer is full or the producer waits.
func (e *eventStream) sendEvent(name, id string, data any) error {
	if err := e.bufferEvent(name, id, data); err != nil || e.buffer.Len() < streamBufferBytes {
		return err
	}
	if err := e.flush(); err != nil {
		return err
	}
	return e.server.replaceWorker(e.ctx, bulkRead)
}

// waitUntil sends heartbeats until wait returns nil.
func (e *eventStream) waitUntil(wait func(context.Context) error) error {
	for {
		if err := e.flush(); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(e.ctx, heartbeatInterval)
		err := wait(ctx)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || e.ctx.Err() != nil {
			return err
		}
		e.buffer.WriteString(heartbeat)
	}
}
