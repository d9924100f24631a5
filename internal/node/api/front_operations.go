package api

import (
	"maps"
	"net/http"
	"net/url"
	"reflect"
	"regexp"
	"slices"
	"strconv"

	"github.com/danielgtaylor/huma/v2"

	"marlowe.example/marrow/internal/node/limiter"
)

const mediaTypeXML = "application/xml"

var pathParameterPattern = regexp.MustCompile(`\{(\w+)\}`)

// Limit bounds the concurrent requests of some operations, and the sum of their bodies.
type Limit struct{ policy policy }

// NewLimit returns a limit of requestCount requests, behind which queuedCount may wait briefly. name appears in its errors.
func NewLimit(name string, requestCount, queuedCount int, maxBodyBytes int64) *Limit {
	const typicalMessageBytes = 4 << 10
	permits := limiter.New(name, requestCount, queuedCount, maxReadQueueDelay)
	return &Limit{policy{limiter: permits, maxBodyBytes: maxBodyBytes, smallBodyBytes: typicalMessageBytes}}
}

// Operation is a route of a Front that is not a node's.
type Operation struct {
	ID, Method, Path, Summary string
	// Limit is nil only for a probe.
	Limit *Limit
	// Parameters describes each query parameter. Any other is refused.
	Parameters map[string]string
	// RequestType and ResponseType are those of JSON bodies, or nil.
	RequestType, ResponseType reflect.Type
	// AcceptsXML and ReturnsXML add that media type to the OpenAPI document.
	AcceptsXML, ReturnsXML bool
	// Handle may return an error only before it has written anything.
	Handle func(w http.ResponseWriter, r *Request) error
}

// Request is a request with its checked query, and with its whole body if it is a POST.
type Request struct {
	*http.Request
	Query   url.Values
	Content []byte
}

// AddOperation serves o, and adds it to the OpenAPI document. It must precede Serve.
func (f *Front) AddOperation(o Operation) {
	f.api.OpenAPI().AddOperation(f.describeOperation(&o))
	describeQuotedIntegers(f.api.OpenAPI().Components.Schemas)
	f.mux.HandleFunc(o.Method+" "+o.Path, func(w http.ResponseWriter, r *http.Request) {
		e := getExchange(r)
		defer e.releasePermit()
		defer e.flushStream()
		if err := f.serveOperation(&o, e, r); err != nil {
			e.isSmallAnswer = true
			f.writeProblem(w, err)
		}
	})
}

func (f *Front) serveOperation(o *Operation, e *exchange, r *http.Request) (err error) {
	request := &Request{Request: r}
	if request.Query, err = parseQuery(r.URL.RawQuery, o.Parameters); err != nil {
		return err
	}
	if o.Limit != nil {
		if err := f.replacePermit(r, o.Limit.policy.limiter); err != nil {
			return err
		}
	}
	if r.Method == http.MethodPost {
		body := meteredBody{source: r.Body, policy: &o.Limit.policy, exchange: e}
		defer body.releaseBytes()
		request.Content, err = body.readAll(r.ContentLength)
		if e.discardBody(); err != nil {
			return err
		}
	}
	return o.Handle(e, request)
}

// parseQuery refuses a parameter that is repeated, empty or not in known. An empty cursor is that of a new reader.
func parseQuery(text string, known map[string]string) (url.Values, error) {
	if text == "" {
		return nil, nil
	}
	query, err := url.ParseQuery(text)
	if err != nil {
		return nil, newInvalidRequest("parse the query: %.100v", err)
	}
	for name, values := range query {
		if _, isKnown := known[name]; !isKnown {
			return nil, newInvalidRequest("query parameter %.64q is unknown, expected one of %q", name, slices.Sorted(maps.Keys(known)))
		}
		if err := checkSingleValue("query parameter", name, values); err != nil && (name != "cursor" || len(values) > 1) {
			return nil, err
		}
	}
	return query, nil
}

func (f *Front) describeOperation(o *Operation) *huma.Operation {
	text := &huma.Schema{Type: huma.TypeString}
	describeBody := func(bodyType reflect.Type, hasXML bool) map[string]*huma.MediaType {
		content := map[string]*huma.MediaType{}
		if bodyType != nil {
			content = f.describeContent(mediaTypeJSON, bodyType)
		}
		if hasXML {
			content[mediaTypeXML] = &huma.MediaType{Schema: text}
		}
		return content
	}
	described := &huma.Operation{OperationID: o.ID, Method: o.Method, Path: o.Path, Summary: o.Summary, Responses: f.describeResponses(mediaTypeJSON)}
	described.Responses["200"].Content = describeBody(o.ResponseType, o.ReturnsXML)
	if o.RequestType != nil {
		described.RequestBody = &huma.RequestBody{Content: describeBody(o.RequestType, o.AcceptsXML)}
	}
	for _, match := range pathParameterPattern.FindAllStringSubmatch(o.Path, -1) {
		described.Parameters = append(described.Parameters, &huma.Param{Name: match[1], In: "path", Required: true, Schema: text})
	}
	for _, name := range slices.Sorted(maps.Keys(o.Parameters)) {
		described.Parameters = append(described.Parameters, &huma.Param{Name: name, In: "query", Description: o.Parameters[name], Schema: text})
	}
	return described
}

// WriteAnswer writes the whole response of an Operation.
func WriteAnswer(w http.ResponseWriter, status int, mediaType string, body []byte) {
	w.Header().Set("Content-Type", mediaType)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	if e, isExchange := w.(*exchange); isExchange {
		e.isSmallAnswer = len(body) <= maxSmallAnswerBytes
	}
	w.WriteHeader(status)
	_, _ = w.Write(body) // A write fails only if the client is gone.
}

// FlushAnswer returns once the connection has what the handler of an Operation has written, if anything.
func FlushAnswer(w http.ResponseWriter) {
	if e, isExchange := w.(*exchange); isExchange && e.hasBufferedData {
		_ = e.FlushError() // It fails only if the client is gone.
	}
}
