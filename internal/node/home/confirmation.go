package home

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"marlowe.example/marrow/internal/replica/signer"
)

// A confirmation is an empty file in the data directory, so only a user with access to the home can make one.
// The node claims the request by a rename, and answers by another. Details are in files that precede the renames.
const (
	confirmationPollInterval = 20 * time.Millisecond
	// confirmationAnswerTimeout bounds the wait between the two renames, in case the node crashes.
	// The node makes several calls of its digest store.
	confirmationAnswerTimeout = 20 * time.Second

	rollbackSuffix = "-despite-rollback"
	claimSuffix    = "-claimed"
	// The file with erasedSuffix has one store ID per line, and that with reasonSuffix a refusalReason.
	erasedSuffix, reasonSuffix = "-erased-stores", "-reason"
)

// ConfirmationResult is a node's answer, and the suffix of its file.
type ConfirmationResult string

// The answers.
const (
	ConfirmationAccepted   ConfirmationResult = "-accepted"
	ConfirmationRolledBack ConfirmationResult = "-rolled-back"
	ConfirmationRefused    ConfirmationResult = "-refused"
)

var (
	confirmationCodePattern = regexp.MustCompile(`^[0-9a-f]{8}$`)
	confirmationErrors      = map[ConfirmationResult]error{
		ConfirmationAccepted: nil,
		ConfirmationRefused:  errors.New("nothing was confirmed: the node has refused, and its log has the reason"),
		ConfirmationRolledBack: errors.New("nothing was confirmed: the node knows that its disk was restored or damaged; " +
			"confirm on another validator, or see --despite-rollback in 'marrow confirm-intact --help'"),
	}
)

// locateConfirmation returns the request to the process with code.
func (h *Home) locateConfirmation(code string) string {
	return filepath.Join(h.DataDirectory(), "confirm-intact-"+code)
}

// ConfirmationRequest is a call of ConfirmIntactDisk that a node has claimed, and must answer.
type ConfirmationRequest struct {
	AcceptsRollback bool
	ErasedStores    []string
	path            string
}

type refusalReason struct {
	Message           string             `json:"message"`
	UnreachableStores []signer.StoreName `json:"unreachable_stores,omitempty"`
}

// ClaimConfirmation returns the request to the process with code, or nil. A request waits for the answer to an earlier one.
func (h *Home) ClaimConfirmation(code string) *ConfirmationRequest {
	path := h.locateConfirmation(code)
	if _, err := os.Lstat(path + claimSuffix); err == nil {
		return nil
	}
	for _, request := range []string{path, path + rollbackSuffix} {
		if os.Rename(request, path+claimSuffix) == nil {
			erased, _ := os.ReadFile(path + erasedSuffix) // Without the file, no store counts as erased.
			return &ConfirmationRequest{AcceptsRollback: request != path, ErasedStores: strings.Fields(string(erased)), path: path}
		}
	}
	return nil
}

// SendAnswer passes result and refusal, which may be nil, to the sender. That reports a missing answer or reason.
func (r *ConfirmationRequest) SendAnswer(result ConfirmationResult, refusal error) {
	if refusal != nil {
		reason := refusalReason{Message: refusal.Error()}
		if unreachable, isUnreachable := errors.AsType[*signer.UnreachableStoresError](refusal); isUnreachable {
			reason.UnreachableStores = unreachable.Stores
		}
		content, _ := json.Marshal(reason)
		_ = os.WriteFile(r.path+reasonSuffix, content, 0o600)
	}
	_ = os.Rename(r.path+claimSuffix, r.path+string(result))
}

// ConfirmIntactDisk tells the running process with code that its disk is intact, and waits for its answer. If ctx ends
// first, it withdraws the request. Without acceptsRollback, a process that knows of a rollback refuses.
// The error wraps a signer.UnreachableStoresError if erasedStores lacks a store that the process cannot reach.
func (h *Home) ConfirmIntactDisk(ctx context.Context, code string, acceptsRollback bool, erasedStores ...string) error {
	if !confirmationCodePattern.MatchString(code) {
		return fmt.Errorf("confirmation code is %q, expected the 8 hexadecimal digits that 'marrow status' shows", code)
	}
	path := h.locateConfirmation(code)
	request := path
	if acceptsRollback {
		request += rollbackSuffix
	}
	// An interrupted run can have left an answer.
	for _, suffix := range append(slices.Collect(maps.Keys(confirmationErrors)), erasedSuffix, reasonSuffix) {
		if err := os.Remove(path + string(suffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if len(erasedStores) > 0 {
		defer os.Remove(path + erasedSuffix)
		// The sender can be root, and the node another user.
		err := os.WriteFile(path+erasedSuffix, []byte(strings.Join(erasedStores, "\n")), 0o600)
		if err = cmp.Or(err, os.Chmod(path+erasedSuffix, 0o644)); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(request, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err == nil {
		err = file.Close()
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	waitForRemoval(ctx, request)
	if err := os.Remove(request); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), confirmationAnswerTimeout)
	defer cancel()
	if !waitForRemoval(ctx, path+claimSuffix) {
		return errors.New("the node has taken the request, but has not answered: 'marrow status' shows its standing")
	}
	for result, err := range confirmationErrors {
		if os.Remove(path+string(result)) == nil {
			return cmp.Or(takeRefusalReason(path+reasonSuffix), err)
		}
	}
	return fmt.Errorf("nothing was confirmed: no node of home %s waits with confirmation code %s; "+
		"each start has a new code, which 'marrow status' shows only while it is needed", h.Directory, code)
}

// takeRefusalReason removes the file at path, and returns its refusalReason or nil.
func takeRefusalReason(path string) error {
	defer os.Remove(path)
	var reason refusalReason
	if content, err := os.ReadFile(path); err != nil || json.Unmarshal(content, &reason) != nil {
		return nil
	}
	if len(reason.UnreachableStores) == 0 {
		return errors.New("nothing was confirmed: " + reason.Message)
	}
	unreachable := &signer.UnreachableStoresError{Stores: reason.UnreachableStores}
	return fmt.Errorf("nothing was confirmed: %w\nErase them as 'marrow confirm-intact --help' describes, and add "+
		"--erased-store %s", unreachable, strings.Join(unreachable.ListIDs(), ","))
}

// waitForRemoval reports whether path has ceased to exist before the end of ctx.
func waitForRemoval(ctx context.Context, path string) bool {
	for ; ctx.Err() == nil; time.Sleep(confirmationPollInterval) {
		if _, err := os.Lstat(path); err != nil {
			return true
		}
	}
	return false
}
