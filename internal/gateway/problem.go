package gateway

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/payment/returns"
)

// codeWrongStatus refuses an action that the payment's status rules out.
const codeWrongStatus client.Code = "wrong_status"

// codeRefusedMessage counts the messages with a payment that the gateway cannot send.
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
	case isProblem && !isTimeout && concernsHub(problem) && !errors.Is(err, client.ErrOutcomeUnknown) && !errors.Is(err, client.ErrNoCurrentBlock):
		return problem
	}
	return client.NewProblem(client.CodeNotReady, "no node has given a verified answer: %.500v", err)
}

// relayedCodes are the problems of a node that the hub's request or the ledger's state can cause.
var relayedCodes = []client.Code{
	client.CodeInvalidRequest, client.CodeNotFound, client.CodeUnknownMember, client.CodeUnknownAccount, client.CodePruned, client.CodeDisputed,
}

// concernsHub is false for a node's refusal of the gateway, and for its unproven claim of an outcome.
func concernsHub(problem *client.Problem) bool {
	isOwn := !problem.IsRemote && problem.Code != client.CodeClientTooOld // The client also derives that one from a status.
	return isOwn || problem.IsRetryable() || slices.Contains(relayedCodes, problem.Code)
}

func newTooLarge(format string, arguments ...any) error {
	return client.NewProblem(client.CodeTooLarge, format, arguments...)
}

func newInternalError(err error) error {
	return client.NewProblem(client.CodeInternal, "write the response: %.500v", err)
}
