package app

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/pkcs11"
	"marlowe.example/marrow/internal/payment/returns"
	"marlowe.example/marrow/internal/payment/run"
)

// ExitError is an error with an explicit exit code.
type ExitError struct {
	error
	code int
}

func (e ExitError) Unwrap() error { return e.error }

// WithExitCode makes err, unless nil, end the process with code.
func WithExitCode(code int, err error) error {
	if err == nil {
		return nil
	}
	return ExitError{err, code}
}

func NewUsageError(format string, arguments ...any) error {
	return WithExitCode(ExitUsage, fmt.Errorf(format, arguments...))
}

func GetExitCode(err error) int {
	if exit, hasCode := errors.AsType[ExitError](err); hasCode {
		return exit.code
	}
	return ExitFailure
}

// refusalCodes are the problems that concern a command's own input. Any other concerns the node.
var refusalCodes = []client.Code{
	client.CodeInvalidRequest, client.CodeNotFound, client.CodeTooLarge, client.CodeMalformedTransaction, client.CodeInvalidSignature,
	client.CodeExpiryTooFar, client.CodeUnknownMember, client.CodeUnknownAccount, client.CodeUnauthorizedKey,
	client.CodeInvalidTransaction, client.CodeIDConflict, client.CodeDuplicatePayment, client.Code(run.ReasonEarlierRelease),
	returns.CodeExceedsPayment,
}

// MarkUnknownOutcome decides the exit code of every command that submits or looks up outcomes. This run or an
// earlier one may have settled the same IDs, so a failure of a node, a token, a file or the output must not give ExitFailure.
func (a *App) MarkUnknownOutcome(err error) error {
	if err == nil && a.writeErr != nil {
		err = fmt.Errorf("the command succeeded, but its output is incomplete: %w", a.writeErr)
	}
	_, hasExitCode := errors.AsType[ExitError](err)
	_, isUnconnected := errors.AsType[connectionError](err)
	_, isKeyUnavailable := errors.AsType[pkcs11.UnavailableError](err)
	_, isFileError := errors.AsType[*fs.PathError](err)
	code := client.GetCode(err)
	switch {
	case isUnconnected && a.HasNewID:
		return err
	case errors.Is(err, client.ErrInvalidResponse):
		return WithExitCode(ExitUnknownOutcome, err)
	case hasExitCode:
		return err
	case errors.Is(err, pkcs11.ErrPIN):
		return WithExitCode(ExitUsage, err) // Each repeat would cost an attempt.
	case isUnconnected, isKeyUnavailable, isTLSError(err), errors.Is(err, client.ErrOutcomeUnknown), errors.Is(err, client.ErrNoCurrentBlock),
		code != "" && !slices.Contains(refusalCodes, code), a.writeErr != nil && errors.Is(err, a.writeErr):
		return WithExitCode(ExitUnknownOutcome, err)
	case isFileError:
		return WithExitCode(ExitUsage, err)
	}
	return err
}

// MarkUnusableKey decides the exit code for a signing key that cannot be loaded. An earlier run may have paid with it.
func MarkUnusableKey(err error) error {
	if _, isUnavailable := errors.AsType[pkcs11.UnavailableError](err); isUnavailable && !errors.Is(err, pkcs11.ErrPIN) {
		return WithExitCode(ExitUnknownOutcome, err)
	}
	return WithExitCode(ExitUsage, err)
}

// MarkRemovedKey makes an error of IdentifyMember an unknown outcome, for a command that pays a file.
// Without the member, it cannot look up the IDs, which the key may have paid before its removal.
func MarkRemovedKey(err error) error {
	if client.GetCode(err) != client.CodeUnauthorizedKey {
		return err
	}
	return WithExitCode(ExitUnknownOutcome, fmt.Errorf("%w; an earlier run may have paid the file, so repeat it with a current key and the same IDs", err))
}

func isTLSError(err error) bool {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, isPlaintext := errors.AsType[tls.RecordHeaderError](err)
	return isUntrusted || isPlaintext
}

var hintsByCode = map[client.Code]string{
	client.CodeUnauthorized:    "Pass api.token from the node's home with --token-file FILE, or set MARROW_TOKEN_FILE. On the node's machine, pass --home DIRECTORY.",
	client.CodeUnknownMember:   "'marrow member list' shows the members.",
	client.CodeUnknownAccount:  "'marrow member list' shows the members and their account counts; accounts are numbered from 0.",
	client.CodeUnauthorizedKey: "Operations need the member's owner key, and 'member admit' the cooperative's key; 'marrow member keys MEMBER' shows the keys.",
	client.CodeIDConflict:      "The first outcome stands, and 'marrow receipt MEMBER ID' shows it. Only an additional payment needs a new ID.",
	client.CodeExpiryTooFar:    "Check the clock of the signing machine.",
	client.CodePruned:          "Pass a node that keeps all history or has an archive with --node. An ID named here is used: do not pay it again under another ID.",
	client.CodeRecovering:      "'marrow status' shows what the node waits for; --node takes further URLs.",
	client.CodeBehind:          "Pass another node with --node, or accept its outdated state with --stale.",
	client.CodeDisputed:        "Do not act on it until the members have resolved the fork; 'marrow evidence fork-report' exports the report.",
	client.CodeHalted:          "The node has detected a fork; 'marrow evidence fork-report' exports its report.",
}

// addHint appends the next step for the errors that have a usual remedy.
func addHint(err error) error {
	hint := hintsByCode[client.GetCode(err)]
	if errors.Is(err, client.ErrOtherNetwork) {
		hint = fmt.Sprintf("Check --node and --genesis (or %s and %s)", NodeVariable, GenesisVariable)
	} else if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		hint = "Pass the node's ca.crt with --ca FILE, and use a host name that its certificate lists."
	} else if _, isPlaintext := errors.AsType[tls.RecordHeaderError](err); isPlaintext || errors.Is(err, client.ErrInvalidResponse) {
		hint = "Check the scheme (http or https) and API port in --node, or use another node. On the node's machine, pass --home DIRECTORY."
	}
	if hint == "" {
		return err
	}
	return fmt.Errorf("%w\n%s", err, hint)
}

// failure is the JSON output of a command that has no result.
type failure struct {
	Code  string `json:"code"`
	Error string `json:"error"`
}

// reportFailure completes err, and gives standard output its JSON document.
func (a *App) reportFailure(err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, context.Canceled) {
		err = WithExitCode(ExitUnknownOutcome, err)
	}
	if err = addHint(err); a.IsJSON && !a.hasResult {
		fallback := map[int]string{ExitFailure: "invalid", ExitUsage: "usage", ExitUnknownOutcome: "unavailable", ExitOpenPayment: "open"}[GetExitCode(err)]
		return errors.Join(err, a.PrintJSON(failure{Code: cmp.Or(string(client.GetCode(err)), fallback), Error: pkcs11.RedactPINs(err.Error())}))
	}
	return err
}
