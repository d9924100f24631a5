package cli

import (
	"context"
	"crypto/rand"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"marlowe.example/marrow/client"
	payfile "marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/types"
)

// The ledger excludes only equal IDs, and shows a transfer only once it is final. So a run lists its transfers
// in the user's state directory before it reads the lists of other runs, and of two runs at least one sees the other.
// Unlike a lease, a list needs neither a key nor a block. It only makes a run wait. The ledger alone decides whether a row is paid.

const (
	// inFlightLifetime is the age of a list's modification time at which its signatures have expired.
	inFlightLifetime        = types.MaxTransactionLifetime + 2*time.Minute
	inFlightRefreshInterval = 10 * time.Second
	inFlightPollInterval    = 200 * time.Millisecond
	inFlightExtension       = ".gob"
)

// inFlightLists are the files of one command. Its zero value has none.
type inFlightLists struct {
	// memberPrefix starts the paths of the member's lists, and ownPrefix those of this command. Paths sort by start time.
	memberPrefix, ownPrefix string
	paths                   []string
}

func locateInFlightPrefix(genesis *types.Genesis, member string) (string, error) {
	checkpoint, err := locateUserCheckpoint(genesis)
	return filepath.Join(filepath.Dir(checkpoint.Path), "in-flight", fmt.Sprintf("%v+%s+", genesis.Hash(), member)), err
}

// addList writes transfers to a file that other runs ignore until it has inFlightExtension. It refreshes the file until ctx ends.
func (l *inFlightLists) addList(ctx context.Context, r *paymentRun, transfers []payfile.InFlightTransfer) (path string, err error) {
	if l.ownPrefix == "" {
		if l.memberPrefix, err = locateInFlightPrefix(r.connection.config.Genesis, r.member); err != nil {
			return "", err
		}
		l.ownPrefix = fmt.Sprintf("%s%020d-%s-", l.memberPrefix, time.Now().UnixNano(), rand.Text())
	}
	path = fmt.Sprint(l.ownPrefix, len(l.paths))
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return "", err
	}
	file, err := os.Create(path)
	if err != nil {
		return "", err
	}
	l.paths = append(l.paths, path, path+inFlightExtension)
	go func() {
		for waitForDelay(ctx, inFlightRefreshInterval) {
			for _, extension := range []string{"", inFlightExtension} {
				_ = os.Chtimes(path+extension, time.Now(), time.Now()) // At most one of the two exists.
			}
		}
	}()
	return path, errors.Join(gob.NewEncoder(file).Encode(transfers), file.Sync(), file.Close())
}

// removeLists must not be called while a listed transfer can still settle.
func (l *inFlightLists) removeLists() {
	for _, path := range l.paths {
		_ = os.Remove(path) // A remaining file expires.
	}
}

// areAllFinal reports whether none of outcomes can still become settled.
func areAllFinal(outcomes []client.Outcome) bool {
	return !slices.ContainsFunc(outcomes, func(outcome client.Outcome) bool {
		isConflict := outcome.Error != nil && outcome.Error.Code == client.CodeIDConflict
		return !outcome.HasReceipt() && outcome.Status != types.StatusExpired && !isConflict
	})
}

// visitOtherLists passes each transfer of the member's other runs to visit, and deletes the expired lists of all members.
func (l *inFlightLists) visitOtherLists(visit func(transfer *payfile.InFlightTransfer, isOfEarlierRun bool)) error {
	directory := filepath.Dir(l.memberPrefix)
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) >= inFlightLifetime {
			_ = os.Remove(path) // The next run tries again.
		} else if strings.HasPrefix(path, l.memberPrefix) && !strings.HasPrefix(path, l.ownPrefix) && strings.HasSuffix(path, inFlightExtension) {
			transfers, err := readInFlightList(path)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%s: %w", path, err)
			}
			for index := range transfers {
				visit(&transfers[index], path < l.ownPrefix)
			}
		}
	}
	return err
}

func readInFlightList(path string) (transfers []payfile.InFlightTransfer, err error) {
	file, err := os.Open(path)
	if err == nil {
		err = errors.Join(gob.NewDecoder(file).Decode(&transfers), file.Close())
	}
	return transfers, err
}

// runUntimed suspends the timeout during compute, which needs no node.
func (c *connection) runUntimed(compute func()) {
	c.timer.Stop()
	defer c.resetTimeout()
	compute()
}

// waitForDelay returns false if ctx ends first.
func waitForDelay(ctx context.Context, delay time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(delay):
		return true
	}
}

// waitForOtherRuns lists the unpaid rows, and returns once each transfer of another run that a row may repeat is final or has expired.
func (r *paymentRun) waitForOtherRuns(ctx context.Context) error {
	indexes := r.listUnpaidIndexes()
	if r.isDryRun || len(indexes) == 0 {
		return nil
	}
	r.connection.timer.Stop()
	path, err := r.app.inFlight.addList(ctx, r, r.ListInFlightTransfers(indexes))
	r.connection.resetTimeout()
	if err != nil {
		r.app.printNote("Cannot check for concurrent runs; set XDG_STATE_HOME to a writable directory: %v", err)
		return nil
	}
	return r.publishList(ctx, path, indexes)
}

// publishList returns once the list at path is published, and no other has a transfer in flight that a row at indexes may repeat.
func (r *paymentRun) publishList(ctx context.Context, path string, indexes []int) (err error) {
	var finalIDs sync.Map
	var ids []string
	var hasEarlierRun bool
	findIDs := func() { ids, hasEarlierRun, err = r.findInFlightIDs(indexes, &finalIDs) }
	for isPublished, progress := false, newThrottle(payProgressInterval); err == nil; {
		if !isPublished && !hasEarlierRun {
			if isPublished, err = true, os.Rename(path, path+inFlightExtension); err != nil {
				break
			}
		}
		if len(ids) == 0 {
			r.connection.runUntimed(findIDs)
		} else { // The timeout bounds the wait.
			findIDs()
		}
		if err != nil || (len(ids) == 0 && isPublished) {
			break
		} else if len(ids) == 0 {
			continue
		}
		// Of two runs that see each other, the later one withdraws its list until it sees no earlier run.
		if isPublished && hasEarlierRun {
			isPublished, err = false, os.Rename(path+inFlightExtension, path)
		}
		progress.Do(func() { r.app.printNote("Waiting for the outcome of ID %q, which another run has in flight", ids[0]) })
		waitForDelay(ctx, inFlightPollInterval)
		if err = errors.Join(err, r.addFinalIDs(ctx, ids, &finalIDs)); err != nil {
			err = fmt.Errorf("%w; a row may repeat ID %q, which another run has in flight: finish that run, or wait for %v after its end",
				err, ids[0], inFlightLifetime)
		}
	}
	return WithExitCode(ExitUnknownOutcome, err)
}

// findInFlightIDs returns the IDs in other runs' lists, except finalIDs, that a row at indexes may repeat.
func (r *paymentRun) findInFlightIDs(indexes []int, finalIDs *sync.Map) (ids []string, hasEarlierRun bool, err error) {
	mayRepeat := r.newRepeatTest(indexes)
	err = r.app.inFlight.visitOtherLists(func(transfer *payfile.InFlightTransfer, isOfEarlierRun bool) {
		if _, isFinal := finalIDs.Load(transfer.ID); !isFinal && mayRepeat(transfer) {
			ids, hasEarlierRun = append(ids, transfer.ID), hasEarlierRun || isOfEarlierRun
		}
	})
	return ids, hasEarlierRun, err
}

// addFinalIDs restarts the timeout only for an ID that has a receipt.
func (r *paymentRun) addFinalIDs(ctx context.Context, ids []string, finalIDs *sync.Map) error {
	for batch := range slices.Chunk(ids, client.MaxIDsPerLookup) {
		lookups, err := r.connection.LookupOutcomes(ctx, client.LookupRequest{Member: r.member, IDs: batch})
		if err != nil {
			return err
		}
		for index := range lookups {
			if lookups[index].Receipt != nil {
				finalIDs.Store(lookups[index].ID, true)
				r.connection.resetTimeout()
			}
		}
	}
	return nil
}
