package apitypes

import (
	"errors"
	"fmt"
	"net/http"

	"marlowe.example/marrow/types"
)

// Code is the stable, machine-readable cause of a Problem.
type Code string

// The problem codes. docs/api.md says when each is returned.
const (
	CodeInvalidRequest       Code = "invalid_request"
	CodeUnauthorized         Code = "unauthorized"
	CodeForbiddenOrigin      Code = "forbidden_origin"
	CodeClientTooOld         Code = "client_too_old"
	CodeNotFound             Code = "not_found"
	CodeMethodNotAllowed     Code = "method_not_allowed"
	CodePruned               Code = "pruned"
	CodeTooLarge             Code = "too_large"
	CodeOverloaded           Code = "overloaded"
	CodeInternal             Code = "internal"
	CodeRecovering           Code = "recovering"
	CodeHalted               Code = "halted"
	CodeDisputed             Code = "disputed"
	CodeBehind               Code = "behind"
	CodeNotReady             Code = "not_ready"
	CodeHistoryIncomplete    Code = "history_incomplete"
	CodeMalformedTransaction Code = "malformed_transaction"
	CodeInvalidSignature     Code = "invalid_signature"
	CodeExpiryTooFar         Code = "expiry_too_far"
	CodeUnknownMember        Code = "unknown_member"
	CodeUnknownAccount       Code = "unknown_account"
	CodeUnauthorizedKey      Code = "unauthorized_key"
	CodeInvalidTransaction   Code = "invalid_transaction"
	CodeIDConflict           Code = "id_conflict"
	CodeDuplicatePayment     Code = "duplicate_payment"
	CodeWrongFormat          Code = "wrong_format"
	CodePartialRepeat        Code = "partial_repeat"
	CodeInvalidEvidence      Code = "invalid_evidence"
	CodeVoteQuotaExceeded    Code = "vote_quota_exceeded"
)

// statusByCode omits the codes whose HTTP status is 422.
var statusByCode = map[Code]int{
	CodeInvalidRequest:    http.StatusBadRequest,
	CodeClientTooOld:      http.StatusBadRequest,
	CodeUnauthorized:      http.StatusUnauthorized,
	CodeForbiddenOrigin:   http.StatusForbidden,
	CodeNotFound:          http.StatusNotFound,
	CodeUnknownMember:     http.StatusNotFound,
	CodeUnknownAccount:    http.StatusNotFound,
	CodeMethodNotAllowed:  http.StatusMethodNotAllowed,
	CodeIDConflict:        http.StatusConflict,
	CodeDuplicatePayment:  http.StatusConflict,
	CodePartialRepeat:     http.StatusConflict,
	CodeDisputed:          http.StatusConflict,
	CodePruned:            http.StatusGone,
	CodeTooLarge:          http.StatusRequestEntityTooLarge,
	CodeOverloaded:        http.StatusTooManyRequests,
	CodeInternal:          http.StatusInternalServerError,
	CodeRecovering:        http.StatusServiceUnavailable,
	CodeHalted:            http.StatusServiceUnavailable,
	CodeBehind:            http.StatusServiceUnavailable,
	CodeNotReady:          http.StatusServiceUnavailable,
	CodeHistoryIncomplete: http.StatusServiceUnavailable,
}

// Problem is an RFC 9457 problem document: the error of a request, of one
// transaction or of one transfer.
type Problem struct {
	Title  string `json:"title"`
	Status int    `json:"status"`
	Code   Code   `json:"code"`
	Detail string `json:"detail"`
	// IsBodyMissing accompanies CodeHistoryIncomplete if the node has only a block's IDs, and its peers have refused the body.
	IsBodyMissing bool `json:"body_missing,omitzero"`
	// IsInherited accompanies CodePruned if a predecessor network has used the ID, so that no node has its receipt.
	IsInherited bool `json:"inherited,omitzero"`
	// IsNetworkWide accompanies CodeOverloaded if blocks are at their budget, so that no other node has more capacity.
	IsNetworkWide bool `json:"network_wide,omitzero"`
	// IsRemote is set by a client for the problem with which a node has answered a whole request. It has no proof.
	IsRemote bool `json:"-"`
}

// NewProblem returns the problem with code and a formatted detail.
func NewProblem(code Code, format string, arguments ...any) *Problem {
	status, isListed := statusByCode[code]
	if !isListed {
		status = http.StatusUnprocessableEntity
	}
	return &Problem{Title: http.StatusText(status), Status: status, Code: code, Detail: fmt.Sprintf(format, arguments...)}
}

// NewDisputedProblem returns the problem for an answer that rests on a block at or
// above disputedHeight, which is 0 if it is unknown.
func NewDisputedProblem(disputedHeight uint64) *Problem {
	const detail = "conflicting blocks are final, and this answer holds on only one branch"
	if disputedHeight == 0 {
		return NewProblem(CodeDisputed, detail)
	}
	return NewProblem(CodeDisputed, "from height %d on, %s", disputedHeight, detail)
}

// CheckClientVersion returns the problem client_too_old if version is below minVersion.
func CheckClientVersion(version, minVersion types.ProtocolVersion) error {
	if version >= minVersion {
		return nil
	}
	const detail = "the network's proofs need protocol version %d, but this client supports %d: install a newer release"
	return NewProblem(CodeClientTooOld, detail, minVersion, version)
}

func (p *Problem) Error() string { return fmt.Sprintf("%s: %s", p.Code, p.Detail) }

// GetStatus returns the HTTP status.
func (p *Problem) GetStatus() int { return p.Status }

// ContentType returns the media type of a problem document.
func (p *Problem) ContentType(string) string { return "application/problem+json" }

// IsRetryable reports whether the same request may succeed later or on another node.
func (p *Problem) IsRetryable() bool {
	return p.Status == http.StatusTooManyRequests || p.Status >= http.StatusInternalServerError
}

// GetCode returns the code of the Problem that err wraps, or "" if there is none.
func GetCode(err error) Code {
	if problem, ok := errors.AsType[*Problem](err); ok && problem != nil {
		return problem.Code
	}
	return ""
}
