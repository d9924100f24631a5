package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"marlowe.example/marrow/internal/base/strictjson"
	"marlowe.example/marrow/internal/node/api"
)

const (
	mediaTypeJSON = "application/json"
	mediaTypeXML  = "application/xml"
)

// Each kind of request has its own limit, so that one cannot starve another.
const (
	maxSubmissions     = 32768
	maxSubmissionBytes = 128 << 20
	maxLookups         = 4096
	maxInboxReaders    = 64
	// maxBulkReads applies to each of statements, balances and searches, which download proofs of the state or of many blocks.
	maxBulkReads   = 4
	maxQueuedReads = 256
	maxScrapes     = 8
)

type handler = func(http.ResponseWriter, *api.Request) error

func (g *Gateway) registerRoutes() {
	submissions, lookups := api.NewLimit("payments", maxSubmissions, 0, maxSubmissionBytes), api.NewLimit("lookups", maxLookups, 0, 0)
	statusType := reflect.TypeFor[PaymentStatus]()
	const receiptUsage, waitUsage = "false omits the receipt", "final also waits for the end of a hold or a queued payment"
	const periodUsage = "An RFC 3339 time, or a date for the start of that day"
	g.addOperation(api.Operation{
		ID: "pay", Method: http.MethodPost, Path: "/v1/payments", Limit: submissions, Handle: g.admitSubmission(g.handleSubmission),
		Summary:     "Pay with JSON, pacs.008 or pain.001; or send pacs.002, pacs.004, pacs.028, camt.029 or camt.056",
		Parameters:  map[string]string{"receipt": receiptUsage, "wait": waitUsage},
		RequestType: reflect.TypeFor[PaymentRequest](), ResponseType: statusType, AcceptsXML: true, ReturnsXML: true,
	})
	g.addOperation(api.Operation{
		ID: "get-payment", Method: http.MethodGet, Path: "/v1/payments/{id}", Limit: lookups, Handle: g.handleOwnStatus,
		Summary: "The status of one of the member's payments, by its ID, UETR, TxId, EndToEndId or InstrId", ResponseType: statusType,
		Parameters: map[string]string{
			"receipt": receiptUsage, "wait": waitUsage, "search": "false looks up only an ID or a UETR", "from": periodUsage, "to": periodUsage,
		},
	})
	g.addOperation(api.Operation{
		ID: "get-member-payment", Method: http.MethodGet, Path: "/v1/payments/{member}/{id}", Limit: lookups, Handle: g.handleStatus,
		Summary: "The status of a payment of any payer, by its ID or UETR", ResponseType: statusType,
		Parameters: map[string]string{"receipt": receiptUsage, "wait": waitUsage},
	})
	for _, kind := range actionKinds {
		g.addOperation(api.Operation{
			ID: kind.name, Method: http.MethodPost, Path: "/v1/payments/{member}/{id}/" + kind.name, Limit: submissions,
			Handle: g.admitSubmission(g.newActionHandler(kind)), Summary: kind.summary, Parameters: map[string]string{"receipt": receiptUsage},
			RequestType: reflect.TypeFor[ActionRequest](), ResponseType: statusType,
		})
	}
	g.addOperation(api.Operation{
		ID: "read-inbox", Method: http.MethodGet, Path: "/v1/inbox", Limit: api.NewLimit("inbox readers", maxInboxReaders, 0, 0),
		Summary: "Incoming payments, holds, final statuses, returns and recalls", Handle: g.handleInbox,
		ResponseType: reflect.TypeFor[InboxPage](), ReturnsXML: true,
		Parameters: map[string]string{
			"cursor": "The next_cursor of the previous page, or latest. Without one, the inbox starts with the first block.",
			"limit":  "The most events in a page", "wait": "How long to wait for an event, such as 20s",
			"format": "iso20022 adds each event's message; xml returns only the next message, and its cursor in " + cursorHeader,
		},
	})
	g.addOperation(api.Operation{
		ID: "get-balances", Method: http.MethodGet, Path: "/v1/balances", Limit: api.NewLimit("balances", maxBulkReads, maxQueuedReads, 0),
		Handle:  g.handleBalances,
		Summary: "The member's balances", ResponseType: reflect.TypeFor[BalanceList](), ReturnsXML: true,
		Parameters: map[string]string{"account": accountUsage, "format": "camt.052 returns a report without entries"},
	})
	g.addOperation(api.Operation{
		ID: "get-statement", Method: http.MethodGet, Path: "/v1/statement", Limit: api.NewLimit("statements", maxBulkReads, maxQueuedReads, 0),
		Handle:  g.handleStatement,
		Summary: "The opening balance, entries and closing balance of a period", ResponseType: reflect.TypeFor[Statement](), ReturnsXML: true,
		Parameters: map[string]string{
			"account": accountUsage, "format": "json, camt.052, camt.053 or camt.054",
			"day": "A date, in place of from and to. The default is today.", "from": periodUsage, "to": periodUsage,
		},
	})
	g.addProbe("get-health", "/healthz", "Succeeds while the process serves requests", func() error { return nil })
	g.addProbe("get-readiness", "/readyz", "Succeeds while the gateway can pay", g.checkReadiness)
	g.addOperation(api.Operation{
		ID: "get-metrics", Method: http.MethodGet, Path: "/metrics", Limit: api.NewLimit("scrapes", maxScrapes, 0, 0),
		Summary: "Prometheus metrics", Handle: func(w http.ResponseWriter, r *api.Request) error {
			g.metrics.handler.ServeHTTP(w, r.Request)
			return nil
		},
	})
}

func (g *Gateway) addOperation(operation api.Operation) {
	handle, requestCount := operation.Handle, g.metrics.requests.WithLabelValues(operation.ID)
	operation.Handle = func(w http.ResponseWriter, r *api.Request) error {
		requestCount.Inc()
		w.Header()["Cache-Control"] = noStore
		return handle(w, r)
	}
	g.front.AddOperation(operation)
}

// noStore keeps customers' details out of the caches of proxies. net/http does not change it.
var noStore = []string{"no-store"}

func (g *Gateway) addProbe(id, path, summary string, check func() error) {
	g.addOperation(api.Operation{
		ID: id, Method: http.MethodGet, Path: path, Summary: summary, ResponseType: reflect.TypeFor[Readiness](),
		Handle: func(w http.ResponseWriter, _ *api.Request) error {
			if err := check(); err != nil {
				return err
			}
			return writeJSON(w, http.StatusOK, Readiness{Status: "ok"})
		},
	})
}

// admitSubmission makes a shutdown wait for handle, whose context ends after Config.Timeout.
func (g *Gateway) admitSubmission(handle func(context.Context, http.ResponseWriter, *api.Request) error) handler {
	return func(w http.ResponseWriter, r *api.Request) error {
		if g.isDraining.Load() || !g.draining.TryRLock() {
			return errShuttingDown
		}
		defer g.draining.RUnlock()
		defer g.metrics.observeWait()()
		ctx, cancel := g.limitDuration(r.Context())
		defer cancel()
		return handle(ctx, w, r)
	}
}

// parseChoice returns the query parameter name, whose default is the first of choices.
func parseChoice(r *api.Request, name string, choices ...string) (string, error) {
	value := r.Query.Get(name)
	if value == "" {
		return choices[0], nil
	} else if !slices.Contains(choices, value) {
		return "", newInvalidRequest("query parameter %s is %.32q, expected %s", name, value, strings.Join(choices, " or "))
	}
	return value, nil
}

// maxJSONBytes holds the largest details, also if each byte is escaped.
const maxJSONBytes = 256 << 10

func decodeJSON(content []byte, destination any) error {
	if len(content) > maxJSONBytes {
		return newTooLarge("the JSON body has %d bytes, the limit is %d", len(content), maxJSONBytes)
	}
	if err := strictjson.Decode(content, destination); err != nil {
		return newInvalidRequest("decode the request body: %.300v", err)
	}
	return markInvalid(checkFieldsPresent(content))
}

// checkFieldsPresent refuses a field that is null or an empty string, as from a template with a missing value. It would
// select a default, such as the return of a whole payment. An empty memo and empty details can mean only their absence.
func checkFieldsPresent(content []byte) error {
	var fields map[string]jsontext.Value
	if err := json.Unmarshal(content, &fields); err != nil {
		return err
	} else if fields == nil {
		return errors.New("the request body is null, expected an object")
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		if text := string(fields[name]); (text == `""` || text == "null") && name != "memo" && name != "details" {
			return fmt.Errorf("field %s is %s: supply a value, or omit the field", name, text)
		}
	}
	return nil
}

var responseBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// writeDocument sends what write produces, or nothing if that fails.
func writeDocument(w http.ResponseWriter, status int, mediaType string, write func(io.Writer) error) error {
	buffer := responseBuffers.Get().(*bytes.Buffer)
	defer responseBuffers.Put(buffer)
	buffer.Reset()
	if err := write(buffer); err != nil {
		return newInternalError(err)
	}
	if status == http.StatusAccepted {
		w.Header().Set("Retry-After", "1")
	}
	api.WriteAnswer(w, status, mediaType, buffer.Bytes())
	return nil
}

func writeJSON(w http.ResponseWriter, status int, document any) error {
	return writeDocument(w, status, mediaTypeJSON, func(output io.Writer) error { return encodeJSON(output, document) })
}

// encodeJSON replaces invalid UTF-8, which a payer can put into its details.
func encodeJSON(output io.Writer, document any) error {
	if err := json.MarshalWrite(output, document, jsontext.AllowInvalidUTF8(true), json.Deterministic(true)); err != nil {
		return err
	}
	_, err := io.WriteString(output, "\n")
	return err
}
