package api

import (
	"context"
	"encoding/json"
	"net/http"
	"reflect"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

const statusPath, submitPath = "/v1/status", "/v1/transactions"

// route is one operation of the API.
type route struct {
	policy            *policy
	id, path, summary string
}

// Each of these types, and feedServer, has the handlers of one kind of resource.
type (
	statusServer   struct{ *Server }
	outcomeServer  struct{ *Server }
	balanceServer  struct{ *Server }
	registryServer struct{ *Server }
	blockServer    struct{ *Server }
	entryServer    struct{ *Server }
)

func (s *Server) registerRoutes() {
	status, outcomes, balances, registry := &statusServer{s}, &outcomeServer{s}, &balanceServer{s}, &registryServer{s}
	blocks, entries, evidence, feeds := &blockServer{s}, &entryServer{s}, newEvidenceServer(s), newFeedServer(s)
	p, schemas := &s.policies, s.api.OpenAPI().Components.Schemas
	schemas.RegisterTypeAlias(reflect.TypeFor[json.RawMessage](), reflect.TypeFor[types.FinalityProof]())

	registerGet(s, route{p.status, "get-status", statusPath, "The node's state and finalized block"}, status.getStatus)
	registerGet(s, route{p.probe, "get-health", "/healthz", "Succeeds while the process serves requests"}, status.getHealth)
	registerGet(s, route{p.probe, "get-readiness", "/readyz", "Succeeds while the node follows finality"}, status.getReadiness)
	registerGet(s, route{p.status, "get-genesis", "/v1/genesis", "The genesis file"}, status.getGenesis)

	registerPost[apitypes.SubmitRequest, apitypes.SubmitResponse](s, route{p.submit, "submit-transactions", submitPath, "Submit signed transactions, and optionally wait for their outcomes"}, outcomes.submitTransactions)
	registerJSONPost(s, route{p.proofRead, "look-up-outcomes", "/v1/outcomes", "The statuses and receipts of a member's IDs"}, maxLookupCommas, outcomes.lookUpOutcomes)
	registerGet(s, route{p.proofRead, "get-outcome", "/v1/members/{member}/outcome", "The status of one ID, with a self-contained receipt"}, outcomes.getOutcome)
	registerGet(s, route{p.pageRead, "list-eras", "/v1/eras", "Era proofs"}, blocks.listEras)
	registerGet(s, route{p.proofRead, "list-steps", "/v1/steps", "The steps from an era to the current validator set"}, blocks.listSteps)

	registerGet(s, route{p.latestPoint, "get-balance", "/v1/accounts/{member}/{number}", "An account's balance"}, balances.getBalance)
	registerJSONPost(s, route{p.latestList, "get-balances", "/v1/balances", "Many balances at one height"}, apitypes.MaxAccountsPerRequest, balances.getBalances)
	registerGet(s, route{p.latestPage, "list-member-balances", "/v1/members/{member}/balances", "The balances of a member's accounts"}, balances.listMemberBalances)
	registerOperation(s, route{p.download, "get-balance-proof", "/v1/balance-proof", "The proof of an account's or a member's balances"}, s.describeResponses(mediaTypeBinary), balances.getBalanceProof)
	registerGet(s, route{p.latestList, "list-members", "/v1/members", "All members"}, registry.listMembers)
	registerGet(s, route{p.latestPoint, "get-member", "/v1/members/{member}", "One member"}, registry.getMember)
	registerGet(s, route{p.latestList, "get-registry", "/v1/registry", "The proof of the members' keys"}, registry.getRegistry)
	registerGet(s, route{p.latestList, "list-validators", "/v1/validators", "All validators, with deposits and participation"}, registry.listValidators)
	registerGet(s, route{p.latestPage, "list-rewards", "/v1/validators/{validator}/rewards", "A validator's accrued and paid rewards"}, registry.listRewards)
	registerGet(s, route{p.latestPoint, "list-observers", "/v1/observers", "All observers"}, registry.listObservers)
	registerGet(s, route{p.latestList, "list-proposals", "/v1/proposals", "The undecided proposals, and the latest decided ones"}, registry.listProposals)
	registerGet(s, route{p.latestPoint, "get-protocol", "/v1/protocol", "The protocol version and the current parameters"}, registry.getProtocol)
	registerGet(s, route{p.latestPoint, "get-proposal", "/v1/proposals/{proposal}", "One proposal"}, registry.getProposal)

	registerGet(s, route{p.latestPage, "list-blocks", "/v1/blocks", "Finalized blocks, newest first"}, blocks.listBlocks)
	registerGet(s, route{p.pointRead, "get-block", "/v1/blocks/{height}", "A block's header, votes and finality proof"}, blocks.getBlock)
	registerGet(s, route{p.proofRead, "get-finality", "/v1/blocks/{height}/finality", "A block's finality proof"}, s.getFinality)
	registerGet(s, route{p.proofRead, "get-chain-proof", "/v1/blocks/{height}/proof", "The steps from an era to a block"}, blocks.getChainProof)
	registerOperation(s, route{p.download, "get-raw-block", "/v1/blocks/{height}/raw", "A whole block in its binary encoding"}, s.describeResponses(mediaTypeBinary), blocks.getRawBlock)
	registerOperation(s, route{p.pageRead, "get-block-excerpt", "/v1/blocks/{height}/excerpt", "The parts of a block that prove some of its entries"}, s.describeResponses(mediaTypeBinary), blocks.getBlockExcerpt)
	itemProof := route{p.pageRead, "get-item-proof", "/v1/blocks/{height}/item-proof", "The proof of items up to a block"}
	registerOperation(s, itemProof, s.describeResponses(mediaTypeBinary), blocks.getItemProof)
	registerGet(s, route{p.pageRead, "list-block-entries", "/v1/blocks/{height}/entries", "A block's entries"}, entries.listBlockEntries)
	registerGet(s, route{p.pageRead, "list-rejections", "/v1/blocks/{height}/rejections", "A block's rejected transfers and operations"}, blocks.listRejections)
	registerGet(s, route{p.latestPage, "list-entries", "/v1/entries", "Entries in ledger order"}, entries.listEntries)
	registerGet(s, route{p.latestPage, "list-events", "/v1/events", "Entries and notices in ledger order"}, entries.listEvents)
	registerGet(s, route{p.latestPage, "list-open-payments", "/v1/open-payments", "The holds or queued payments of an account or a member"}, entries.listOpenPayments)

	registerJSONPost(s, route{p.evidence, "submit-evidence", "/v1/evidence", "Show votes and evidence to the node"}, maxEvidenceCommas, evidence.submitEvidence)
	registerGet(s, route{p.pointRead, "export-evidence", "/v1/evidence/{validator}", "The evidence record that a penalty cites"}, evidence.exportEvidence)
	registerGet(s, route{p.latestPoint, "list-penalties", "/v1/penalties", "All penalties"}, evidence.listPenalties)
	registerGet(s, route{p.status, "get-fork-report", "/v1/fork-report", "The fork report"}, evidence.getForkReport)
	registerJSONPost(s, route{p.evidence, "submit-fork-report", "/v1/fork-report", "Show a fork report to the node"}, maxForkReportCommas, evidence.submitForkReport)

	entryType := reflect.TypeFor[apitypes.Entry]()
	statementTypes := []reflect.Type{reflect.TypeFor[apitypes.StatementOpening](), entryType, reflect.TypeFor[apitypes.StatementClosing]()}
	registerStream(s, route{p.stream, "stream-entries", "/v1/stream/entries", "Finalized entries as server-sent events"}, feeds.streamEntries, entryType)
	registerStream(s, route{p.stream, "stream-events", "/v1/stream/events", "Finalized entries and notices as server-sent events"}, feeds.streamEvents, entryType)
	incomingHolds := route{p.stream, "stream-incoming-holds", "/v1/stream/incoming-holds", "Only the notices of the holds that a payee must answer"}
	registerStream(s, incomingHolds, feeds.streamIncomingHolds, entryType)
	finalOutcomes := route{p.stream, "stream-final-outcomes", "/v1/stream/final-outcomes", "The final outcomes of a payer's open payments, with proofs"}
	registerStream(s, finalOutcomes, feeds.streamFinalOutcomes, reflect.TypeFor[apitypes.FinalOutcomes](), reflect.TypeFor[apitypes.AtBlock]())
	registerStream(s, route{p.stream, "stream-votes", "/v1/stream/votes", "Every vote that the node signs or sees, as server-sent events"}, feeds.streamVotes, reflect.TypeFor[apitypes.VoteEvent]())
	registerStream(s, route{p.statement, "stream-statement", "/v1/accounts/{member}/{number}/statement", "An account's statement as server-sent events"}, balances.streamAccountStatement, statementTypes...)
	registerStream(s, route{p.statement, "stream-member-statement", "/v1/members/{member}/statement", "The statement of all accounts of a member"}, balances.streamMemberStatement, statementTypes...)

	scrapes := s.newRouteBudget(route{policy: p.scrape, path: "/metrics"})
	s.mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, r *http.Request) {
		s.serveWithBudget(scrapes, w, r, func() { s.metrics.handler.ServeHTTP(w, r) })
	})
	describeQuotedIntegers(schemas)
}

// registerOperation adds a GET operation whose parameters Huma parses.
func registerOperation[Input, Output any](s *Server, r route, responses map[string]*huma.Response, handle func(context.Context, *Input) (*Output, error)) {
	requestCount, budget := s.metrics.requests.WithLabelValues(r.id), s.newRouteBudget(r)
	applyPolicy := func(ctx huma.Context, next func(huma.Context)) {
		request, writer := humago.Unwrap(ctx)
		requestCount.Inc()
		s.serveWithBudget(budget, writer, request, func() {
			extendWriteDeadline(writer)
			next(ctx)
		})
	}
	operation := huma.Operation{OperationID: r.id, Method: http.MethodGet, Path: r.path, Summary: r.summary, Responses: responses, Middlewares: huma.Middlewares{applyPolicy}}
	huma.Register(s.api, operation, func(ctx context.Context, input *Input) (*Output, error) {
		output, err := handle(ctx, input)
		if err != nil {
			problem := s.reportProblem(err)
			if problem.IsRetryable() {
				return nil, huma.ErrorWithHeaders(problem, http.Header{"Retry-After": {retryAfterSeconds}})
			}
			return nil, problem
		}
		return output, nil
	})
}

func extendWriteDeadline(w http.ResponseWriter) {
	// This fails only for a closed connection, which the next write reports.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout))
}

// output is a response of Huma, which omits empty headers.
type output[Body any] struct {
	ContentType string `header:"Content-Type"`
	Disputed    string `header:"Marrow-Disputed" doc:"The first height that a fork disputes, if the response rests on such a block"`
	Body        Body
}

// registerGet adds a GET operation with a JSON response.
func registerGet[Input, Body any](s *Server, r route, handle func(context.Context, *Input) (*Body, error)) {
	registerOperation(s, r, nil, func(ctx context.Context, input *Input) (*output[*Body], error) {
		body, err := handle(ctx, input)
		if err == nil {
			err = s.checkUnsuspected(findAnswerHeight(body))
		}
		if err != nil {
			return nil, err
		}
		return &output[*Body]{Disputed: s.formatDisputedHeader(body), Body: body}, nil
	})
}

// registerStream adds a GET operation whose events have data of eventTypes.
func registerStream[Input any](s *Server, r route, produce func(*eventStream, *Input) error, eventTypes ...reflect.Type) {
	registerOperation(s, r, s.describeResponses(mediaTypeEvents, eventTypes...), func(_ context.Context, input *Input) (*huma.StreamResponse, error) {
		return &huma.StreamResponse{Body: func(ctx huma.Context) {
			request, writer := humago.Unwrap(ctx)
			s.serveStream(writer, request, func(stream *eventStream) error { return produce(stream, input) })
		}}, nil
	})
}

// registerPost adds an operation that decodes its own body: Huma would decode it
// twice, and with no bound on the number of elements.
func registerPost[Request, Response any](s *Server, r route, handle postHandler) {
	s.api.OpenAPI().AddOperation(&huma.Operation{
		OperationID: r.id, Method: http.MethodPost, Path: r.path, Summary: r.summary,
		RequestBody: &huma.RequestBody{Required: true, Content: s.describeContent(mediaTypeJSON, reflect.TypeFor[Request]())},
		Responses:   s.describeResponses(mediaTypeJSON, reflect.TypeFor[Response]()),
	})
	requestCount, budget := s.metrics.requests.WithLabelValues(r.id), s.newRouteBudget(r)
	s.mux.HandleFunc("POST "+r.path, func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Inc()
		s.serveWithBudget(budget, writer, request, func() { s.servePost(r.policy, writer, request, handle) })
	})
}

// registerJSONPost is registerPost for a handler of decoded values.
func registerJSONPost[Request, Response any](s *Server, r route, maxCommas int, handle func(*http.Request, *Request) (*Response, error)) {
	registerPost[Request, Response](s, r, func(request *http.Request, body []byte) (any, error) {
		input := new(Request)
		if err := decodeBody(body, maxCommas, input); err != nil {
			return nil, err
		}
		return handle(request, input)
	})
}
