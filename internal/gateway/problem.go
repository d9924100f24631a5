package gateway

import (
	"context"
	"errors"
	"net/http"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/payment/returns"
)

// codeWrongStatus refuses an action that the payment's status rules out.
const codeWrongStatus client.Code = "wrong_status"

// codeRefusedMessage counts the messages that get one status as a whole.
const codeRefusedMessage client.Code = "refused_message"

var errShuttingDown = client.NewProblem(client.CodeNotReady, "the gateway is shutting down")

func newInvalidRequest(format string, arguments ...any) error {
	return client.NewProblem(client.CodeInvalidRequest, format, arguments...)
}

func markInvalid(err error) error {
	if err == nil {
		return nil
	}
	return newInvalidRequest("%.2000v", err)
}

func newWrongStatus(format string, arguments ...any) *client.Problem {
	problem := client.NewProblem(codeWrongStatus, format, arguments...)
	problem.Status, problem.Title = http.StatusConflict, http.StatusText(http.StatusConflict)
	return problem
}

// reportProblem converts err for the hub, and counts it. It logs no error that can quote a request.
func (g *Gateway) reportProblem(err error) *client.Problem {
	problem := convertError(err)
	g.metrics.countProblem(problem.Code)
	return problem
}

func convertError(err error) *client.Problem {
	problem, isProblem := errors.AsType[*client.Problem](err)
	_, isNotSettled := errors.AsType[returns.NotSettledError](err)
	isTimeout := errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
	switch {
	case isNotSettled:
		return newWrongStatus("%v", err)
	case errors.Is(err, details.ErrKeyUnavailable):
		return client.NewProblem(client.CodeNotReady, "the decryption key is unavailable")
	case isProblem && !isTimeout && !isNodeAccessError(problem, err) && !errors.Is(err, client.ErrOutcomeUnknown):
		return problem
	}
	return client.NewProblem(client.CodeNotReady, "no node has given a verified answer: %.500v", err)
}

// isNodeAccessError reports whether problem is a node's refusal of the gateway, which the client has wrapped in err.
func isNodeAccessError(problem *client.Problem, err error) bool {
	_, isOwn := err.(*client.Problem) //nolint:errorlint // Only the outermost error tells the two apart.
	return !isOwn && (problem.Code == client.CodeUnauthorized || problem.Code == client.CodeForbiddenOrigin || problem.Code == client.CodeClientTooOld)
}

func newTooLarge(format string, arguments ...any) error {
	return client.NewProblem(client.CodeTooLarge, format, arguments...)
}

func newInternalError(err error) error {
	return client.NewProblem(client.CodeInternal, "write the response: %.500v", err)
}
