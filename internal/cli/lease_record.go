package cli

import (
	"encoding/base64"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	payfile "marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/types"
)

// A lease and its release are transfers that the ledger always rejects, so they use an ID, but move nothing and
// have no entry. Runs of other releases read them, so their format in docs/formats.md must never change.

const (
	// leaseDuration is the block time for which a lease is valid, and the length of a lease window.
	leaseDuration = types.MaxTransactionLifetime
	// approvalWindowDuration is the length of a window of the leases with approvals, which cannot know their block time.
	approvalWindowDuration = 24 * time.Hour
	releaseSuffix          = "-end"
	leaseFormat            = "lease %016x %08x %s"
	// maxListedLeaseIDs IDs of any length fit in the details of a lease.
	maxListedLeaseIDs = types.MaxDetailsBytes / (types.MaxIDBytes + 1)
)

// leaseScope describes the transfers that the holder of a lease may sign.
type leaseScope struct {
	// fileDigest is equal for runs that give each payment the same ID.
	fileDigest uint64
	filter     payfile.KeyFilter
	// pendingIDs, unless nil, has each ID that the holder may sign and that is not known to have a receipt.
	pendingIDs []string
}

// lease is the final record of a leaseScope.
type lease struct {
	leaseScope
	receipt *types.Receipt
}

// getExpiry returns the last block time at which a transfer under l can settle.
func (l *lease) getExpiry() time.Time { return l.receipt.BlockTime.Add(leaseDuration) }

func (l *lease) isBefore(other *lease) bool {
	left, right := l.receipt, other.receipt
	return left.Height < right.Height || (left.Height == right.Height && left.Index < right.Index)
}

func computeLeaseWindow(blockTime time.Time) int64 {
	return blockTime.Unix() / int64(leaseDuration/time.Second)
}

// computeApprovalWindow returns the window of a lease whose approvals end at deadline. It is far below every result of computeLeaseWindow.
func computeApprovalWindow(deadline time.Time) int64 {
	return deadline.Unix() / int64(approvalWindowDuration/time.Second)
}

// listLeaseWindows returns the windows of the leases that can become final at a block time from firstTime to lastTime.
func listLeaseWindows(firstTime, lastTime time.Time) (windows []int64) {
	for window := computeLeaseWindow(firstTime) - 1; window <= computeLeaseWindow(lastTime); window++ { // A lease can become final one window late.
		windows = append(windows, window)
	}
	maxDeadline := lastTime.Add(types.MaxTransactionLifetime + types.MaxApprovalLifetime)
	for window := computeApprovalWindow(firstTime); window <= computeApprovalWindow(maxDeadline); window++ {
		windows = append(windows, window)
	}
	return windows
}

// formatMemo has a random part, so that the ledger does not take the lease of another run for a repeat.
func (s *leaseScope) formatMemo() string {
	return fmt.Sprintf(leaseFormat, s.fileDigest, rand.Uint32(), base64.StdEncoding.EncodeToString(s.filter[:]))
}

// formatDetails returns pendingIDs as lines of text, or nothing if they do not fit.
func (s *leaseScope) formatDetails() types.Ciphertext {
	if text := strings.Join(s.pendingIDs, "\n"); len(text) <= types.MaxDetailsBytes {
		return types.Ciphertext(text)
	}
	return ""
}

// parseLease returns nil unless receipt, whose ID belongs to window, is a lease that became final at a block time that window allows.
func parseLease(receipt *types.Receipt, window int64) *lease {
	l, nonce, encodedFilter := &lease{receipt: receipt}, uint32(0), ""
	_, scanErr := fmt.Sscanf(receipt.Memo, leaseFormat, &l.fileDigest, &nonce, &encodedFilter)
	filter, err := base64.StdEncoding.DecodeString(encodedFilter)
	if scanErr != nil || err != nil || len(filter) != len(l.filter) || !slices.Contains(listLeaseWindows(receipt.BlockTime, receipt.BlockTime), window) {
		return nil
	}
	l.filter = payfile.KeyFilter(filter)
	return l
}

// newLeaseTransaction returns a transfer from the member's account 0 to itself whose amount exceeds every balance.
func newLeaseTransaction(member, id, memo string) *types.Transaction {
	account := types.Account{Member: member}
	return &types.Transaction{Member: member, Transfers: []types.Transfer{{ID: id, From: account, To: account, Amount: math.MaxUint64, Memo: memo}}}
}
