package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"

	"marlowe.example/marrow/apitypes"
)

// lyingProxy forwards every request to a node, and falsifies -lie-percent of the responses and stream events.
type lyingProxy struct {
	node    int
	gateway *gateway
	// earlierBodies has one earlier response per path.
	earlierBodies sync.Map
}

const falseProblemDetail = "falsified"

var (
	falseCodes = []apitypes.Code{
		"not_found", "pruned", "unknown_member", "unknown_account", "unauthorized_key", "invalid_request", "id_conflict",
		"duplicate_payment", "partial_repeat", "wrong_format", "expiry_too_far", "malformed_transaction",
	}
	falseStatuses = []string{"settled", "rejected", "reserved", "queued", "canceled", "timed_out", "expired", "unknown", "pending"}
)

func serveLyingProxy(address string, node int, g *gateway) {
	must(0, http.Serve(must(net.Listen("tcp", address)), &lyingProxy{node: node, gateway: g}))
}

// drawLie is false while the gateway starts, which a false problem can prevent, and after the load.
func (p *lyingProxy) drawLie() bool {
	return p.gateway.hasAnswered.Load() && !isStopping.Load() && drawPercent(*liePercent)
}

// isRelayedLie reports whether e is a refusal that docs/limits.md lets a dishonest node cause: it claims no outcome.
func isRelayedLie(e *exchange) bool {
	deniesPayment := e.code == "not_found" || strings.Contains(e.Answer, "is no payment of the inbox") ||
		strings.Contains(e.Answer, " is unknown, and ") || strings.Contains(e.Answer, " is pending, and ")
	isRefusal := e.Status == 400 || e.Status == 404 || findISOStatus(e) == "PDNG"
	return *liePercent > 0 && (deniesPayment || (isRefusal && strings.Contains(e.Answer, falseProblemDetail)))
}

func (p *lyingProxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	request := must(http.NewRequestWithContext(r.Context(), r.Method, formatURL(p.node)+r.URL.RequestURI(), r.Body))
	request.Header, request.ContentLength = r.Header.Clone(), r.ContentLength
	request.Header.Del("Accept-Encoding")
	response, err := httpClient.Do(request)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	defer response.Body.Close()
	if p.gateway.isCutOff.Load() {
		panic(http.ErrAbortHandler)
	}
	maps.Copy(w.Header(), response.Header)
	w.Header().Del("Content-Length")
	if strings.HasPrefix(response.Header.Get("Content-Type"), "text/event-stream") {
		p.copyEvents(w, response.Body)
		return
	}
	body, err := io.ReadAll(response.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	if response.StatusCode == 200 {
		earlier, _ := p.earlierBodies.LoadOrStore(r.URL.Path, body)
		switch isLie := p.drawLie(); {
		case !isLie && drawPercent(10):
			p.earlierBodies.Store(r.URL.Path, body)
		case !isLie:
		case drawPercent(15):
			addCount("lies with an earlier response", 1)
			body = earlier.([]byte)
		case drawPercent(15):
			addCount("lies with a problem", 1)
			problem := drawProblem()
			w.Header().Set("Content-Type", "application/problem+json")
			response.StatusCode, body = problem.Status, must(json.Marshal(problem))
		default:
			body = falsifyBody(body)
		}
	}
	w.WriteHeader(response.StatusCode)
	_, _ = w.Write(body)
}

func drawProblem() *apitypes.Problem {
	return apitypes.NewProblem(pickRandom(falseCodes), falseProblemDetail)
}

// copyEvents omits, repeats or falsifies some events of a stream.
func (p *lyingProxy) copyEvents(w http.ResponseWriter, stream io.Reader) {
	reader, event := bufio.NewReader(stream), []byte(nil)
	for {
		line, err := reader.ReadBytes('\n')
		if err != nil {
			return
		}
		if event = append(event, line...); len(line) > 1 {
			continue
		}
		if head, data, hasData := bytes.Cut(event, []byte("data: ")); hasData && drawPercent(10) && p.drawLie() {
			addCount("lies in a stream", 1)
			event = pickRandom([][]byte{nil, slices.Repeat(event, 2), fmt.Appendf(nil, "%sdata: %s\n\n", head, falsifyBody(data))})
		}
		_, _ = w.Write(event)
		event = nil
		_ = http.NewResponseController(w).Flush()
	}
}

// falsifyBody changes one JSON value, or one bit of another format.
func falsifyBody(body []byte) []byte {
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber()
	var document any
	if decoder.Decode(&document) == nil {
		addCount("lies in JSON", 1)
		return must(json.Marshal(falsifyValue("", document)))
	}
	if body = slices.Clone(body); len(body) > 0 {
		addCount("lies in bytes", 1)
		body[rand.IntN(len(body))] ^= 1 << rand.IntN(8)
	}
	return body
}

// falsifyValue changes value, whose field is name, or one of its descendants. The result is usually well-formed.
func falsifyValue(name string, value any) any {
	switch typed := value.(type) {
	case map[string]any:
		return falsifyObject(name, typed)
	case []any:
		if len(typed) == 0 {
			return typed
		}
		switch index, other := rand.IntN(len(typed)), rand.IntN(len(typed)); rand.IntN(8) {
		case 0:
			return slices.Delete(typed, index, index+1)
		case 1:
			return slices.Insert(typed, index, typed[other])
		case 2:
			typed[index], typed[other] = typed[other], typed[index]
		case 3:
			return typed[:index]
		default:
			typed[index] = falsifyValue(name, typed[index])
		}
	case bool:
		return !typed
	case json.Number:
		number, _ := typed.Int64()
		return max(0, number+pickRandom([]int64{-2, -1, 1, 2}))
	case string:
		if name == "status" {
			return pickRandom(falseStatuses)
		} else if index := strings.LastIndexAny(typed[:rand.IntN(len(typed)+1)], "0123456789"); index >= 0 {
			return typed[:index] + string('0'+(typed[index]-'0'+1)%10) + typed[index+1:]
		}
		return typed + "1"
	}
	return value
}

func falsifyObject(name string, object map[string]any) map[string]any {
	if len(object) == 0 {
		return object
	}
	switch field := pickRandom(slices.Collect(maps.Keys(object))); {
	case name == "results" && drawPercent(30):
		return map[string]any{"error": drawProblem()}
	case name == "outcomes" && drawPercent(20):
		return map[string]any{"id": object["id"], "error": drawProblem()}
	case name == "outcomes" && drawPercent(40):
		return map[string]any{"id": object["id"], "status": pickRandom(falseStatuses)}
	case drawPercent(15):
		delete(object, field)
	default:
		object[field] = falsifyValue(field, object[field])
	}
	return object
}
