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

const confirmationPollInterval = 20 * time.Millisecond

// LatestBlockSuffix follows the code in the requests of ConfirmLatestBlock, so that they confirm no intact disk.
const LatestBlockSuffix = "-latest"

var confirmationCodePattern = regexp.MustCompile(`^[0-9a-f]{8}$`)

// LocateConfirmation returns the file that tells the process with code that its disk is intact.
func (h *Home) LocateConfirmation(code string) string {
	return filepath.Join(h.DataDirectory(), "confirm-intact-"+code)
}

// LocateAcknowledgment returns the name to which the process with code moves the file of LocateConfirmation.
func (h *Home) LocateAcknowledgment(code string) string {
	return h.LocateConfirmation(code) + "-accepted"
}

// ConfirmIntactDisk creates the file of LocateConfirmation, and waits until the running node
// has renamed it. If ctx ends first, it withdraws the request.
func (h *Home) ConfirmIntactDisk(ctx context.Context, code string) error {
	return h.requestConfirmation(ctx, code, "")
}

// ConfirmLatestBlock is like ConfirmIntactDisk, and states that no block above the node's finalized height exists.
func (h *Home) ConfirmLatestBlock(ctx context.Context, code string) error {
	return h.requestConfirmation(ctx, code, LatestBlockSuffix)
}

func (h *Home) requestConfirmation(ctx context.Context, code, suffix string) error {
	if !confirmationCodePattern.MatchString(code) {
		return fmt.Errorf("confirmation code is %q, expected the 8 hexadecimal digits that 'marrow status' shows", code)
	}
	path, acknowledgment := h.LocateConfirmation(code+suffix), h.LocateAcknowledgment(code+suffix)
	// An interrupted run can have left an acknowledgment.
	if err := os.Remove(acknowledgment); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err == nil {
		err = file.Close()
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	for ctx.Err() == nil {
		if _, err := os.Lstat(path); err != nil {
			break
		}
		time.Sleep(confirmationPollInterval)
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.Remove(acknowledgment); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("nothing was confirmed: no node of home %s waits with confirmation code %s; each start has a new code, which 'marrow status' shows only while it is needed", h.Directory, code)
}
