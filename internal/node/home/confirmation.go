package home

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"time"
)

// A confirmation is an empty file in the data directory, so only a user with access to the home can make one.
// The node claims the request by a rename, and answers by another.
const (
	confirmationPollInterval = 20 * time.Millisecond
	// confirmationAnswerTimeout bounds the wait between the two renames, in case the node crashes.
	confirmationAnswerTimeout = 5 * time.Second

	rollbackSuffix = "-despite-rollback"
	claimSuffix    = "-claimed"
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

// ServeConfirmation calls confirm if a request to the process with code exists, and passes the result to its sender.
func (h *Home) ServeConfirmation(code string, confirm func(acceptsRollback bool) ConfirmationResult) {
	path := h.locateConfirmation(code)
	for _, request := range []string{path, path + rollbackSuffix} {
		if os.Rename(request, path+claimSuffix) == nil {
			_ = os.Rename(path+claimSuffix, path+string(confirm(request != path))) // The sender reports a missing answer.
			return
		}
	}
}

// ConfirmIntactDisk tells the running process with code that its disk is intact, and waits for its answer. If ctx ends
// first, it withdraws the request. Without acceptsRollback, a process that knows of a rollback refuses.
func (h *Home) ConfirmIntactDisk(ctx context.Context, code string, acceptsRollback bool) error {
	if !confirmationCodePattern.MatchString(code) {
		return fmt.Errorf("confirmation code is %q, expected the 8 hexadecimal digits that 'marrow status' shows", code)
	}
	path := h.locateConfirmation(code)
	request := path
	if acceptsRollback {
		request += rollbackSuffix
	}
	// An interrupted run can have left an answer.
	for result := range confirmationErrors {
		if err := os.Remove(path + string(result)); err != nil && !errors.Is(err, fs.ErrNotExist) {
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
			return err
		}
	}
	return fmt.Errorf("nothing was confirmed: no node of home %s waits with confirmation code %s; "+
		"each start has a new code, which 'marrow status' shows only while it is needed", h.Directory, code)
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
