package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

// auditIntervalBlocks separates the proofs of a stream's balance, each of which has the deltas of 16 blocks.
const auditIntervalBlocks = 64

// entryCursorPattern matches the cursor of an entry, and captures its suffix.
var entryCursorPattern = regexp.MustCompile(`^\d+:\d{1,9}(-.*)?$`)

// watchAudit detects omitted entries by comparing the sum and the count of a stream's entries with proven ones.
// It gets the entries before their verification, which ends the stream at a false one.
type watchAudit struct {
	client *Client
	prover balanceProver
	// changes sums the entries since the start of the last audit. The latest event is at height.
	changes                 accountState
	height, nextAuditHeight uint64
	lastAuditTime           time.Time
	// running has at most one audit. It runs beside the stream, because its proof can take longer than many blocks.
	running    errgroup.Group
	stopStream context.CancelFunc

	// The remaining fields belong to the running audit. state is that at its height, or until isStateKnown the changes since the cursor.
	state        accountState
	isStateKnown bool
	// startHeight is the block of the cursor, while its state awaits a proof.
	startHeight *uint64
	// auditedHeight is that of the last complete audit, or else of the cursor. It is math.MaxUint64 while that is unknown.
	auditedHeight uint64
	isInterrupted bool
}

// auditsWatch is false for all accounts, whose sum is constant.
func (c *Client) auditsWatch(query EntryQuery) bool {
	return c.verifiesEntries() && buildSelector(query.Account, query.Member).Member != ""
}

// rewindCursor moves the cursor of an entry to the start of its block, because proofs cover only whole blocks.
// The returned handler skips the entries that this adds.
func rewindCursor(cursor string, handle func(*Entry) error) (string, func(*Entry) error) {
	match, last := entryCursorPattern.FindStringSubmatch(cursor), parseCursor(cursor)
	if match == nil || last.height == 0 {
		return cursor, handle
	}
	return strconv.FormatUint(last.height-1, 10) + match[1], func(entry *Entry) error {
		if !(itemPosition{entry.Height, entry.Index}).isAfter(last) {
			return nil
		}
		return handle(entry)
	}
}

// followAudited follows the entry stream at path for query, whose cursor names no entry.
func (c *Client) followAudited(ctx context.Context, path string, query EntryQuery, handle func(*Entry) error) error {
	ctx, cancel := context.WithCancel(ctx)
	startHeight := parseCursor(query.Cursor).height
	audit := &watchAudit{
		client: c, prover: balanceProver{client: c, selector: buildSelector(query.Account, query.Member), isSummed: true},
		state: newZeroSum(), changes: newZeroSum(), stopStream: cancel, height: startHeight, startHeight: &startHeight, lastAuditTime: time.Now(),
		auditedHeight: startHeight,
	}
	if query.Cursor == CursorLatest {
		audit.startHeight, audit.auditedHeight = nil, math.MaxUint64
	} else if start := audit.prover.findGenesisState(); start != nil && startHeight == 0 {
		audit.addStartState(start)
	}
	err := c.followStream(ctx, path, query.Cursor, eventHandlers{
		EventProgress: decodeEvent(func(at *AtBlock) error { return audit.recordProgress(ctx, at) }),
		EventEntry: decodeEvent(func(entry *Entry) error {
			if err := audit.recordEntry(ctx, entry); err != nil {
				return err
			}
			return handle(entry)
		}),
		apitypes.EventNotice: decodeEvent(handle),
	})
	cancel()
	if auditErr := audit.running.Wait(); auditErr != nil {
		return auditErr
	}
	if audit.isInterrupted || audit.height-min(audit.height, audit.auditedHeight) > auditIntervalBlocks {
		audit.reportUnprovenRange(audit.height)
	}
	return err
}

// reportUnprovenRange reports the blocks after auditedHeight through lastHeight, if there are any.
func (a *watchAudit) reportUnprovenRange(lastHeight uint64) {
	if report := a.client.config.OnUnprovenRange; report != nil && lastHeight > a.auditedHeight {
		report(a.auditedHeight+1, lastHeight)
	}
}

func newZeroSum() accountState { return accountState{amounts: []uint64{0}} }

func (a *watchAudit) recordProgress(ctx context.Context, at *AtBlock) error {
	if at.IsDisputed {
		return a.client.handleDispute(0)
	}
	if at.Height < max(a.height, a.nextAuditHeight) {
		return nil
	}
	return a.startAudit(ctx, at.Height)
}

// recordEntry also audits a node that withholds its progress events.
func (a *watchAudit) recordEntry(ctx context.Context, entry *Entry) error {
	genesis := a.client.config.Genesis
	if a.nextAuditHeight == 0 && a.auditedHeight == math.MaxUint64 && entry.Height > 0 {
		// No progress event has located CursorLatest.
		a.startHeight, a.auditedHeight = new(entry.Height-1), entry.Height-1
	}
	if entry.Height > a.height && time.Since(a.lastAuditTime) > 2*auditIntervalBlocks*genesis.SlotDuration() {
		if err := a.startAudit(ctx, entry.Height-1); err != nil {
			return err
		}
	}
	if entry.Kind == types.EntryNotice {
		return fmt.Errorf("%w: notice %.48q is sent as an entry", ErrInvalidResponse, entry.Cursor)
	}
	amount, err := types.ParseAmount(entry.Amount, genesis.Decimals)
	a.prover.applyEntry(&a.changes, entry.From, entry.To, amount)
	a.height = entry.Height
	return markInvalid(err)
}

// startAudit waits for the previous audit, and starts that of the entries through the block at height.
func (a *watchAudit) startAudit(ctx context.Context, height uint64) error {
	if err := cmp.Or(a.running.Wait(), ctx.Err()); err != nil {
		return err
	}
	a.addToState(&a.changes)
	a.changes, a.height, a.nextAuditHeight, a.lastAuditTime = newZeroSum(), height, height+auditIntervalBlocks, time.Now()
	a.auditedHeight = min(a.auditedHeight, height)
	a.running.Go(func() error {
		switch isProven, err := a.auditBalance(ctx, height); {
		case err == nil:
			if !isProven {
				a.reportUnprovenRange(height)
			}
			a.auditedHeight = height
		case errors.Is(err, ErrInvalidResponse) || ctx.Err() == nil:
			a.stopStream()
			return err
		default:
			a.isInterrupted = true
		}
		return nil
	})
	return nil
}

func (a *watchAudit) addToState(sum *accountState) {
	a.state.amounts[0] += sum.amounts[0]
	a.state.entryCount += sum.entryCount
}

func (a *watchAudit) addStartState(start *accountState) {
	a.addToState(start)
	a.state.isCounted, a.isStateKnown, a.startHeight = start.isCounted, true, nil
}

// proveStart makes one attempt to prove the state at the cursor. prover must have a proof.
func (a *watchAudit) proveStart(ctx context.Context, prover *balanceProver) error {
	start, err := prover.findStateAt(ctx, *a.startHeight)
	if a.startHeight = nil; start != nil {
		a.addStartState(start)
	}
	return err
}

// auditBalance compares a.state with the state after the block at height, and replaces it by the proven one.
// isProven says that the stream had all entries after auditedHeight.
func (a *watchAudit) auditBalance(ctx context.Context, height uint64) (isProven bool, err error) {
	header, err := a.client.readFinalHeader(ctx, height)
	if err != nil || height == 0 {
		return false, err
	}
	// The copy keeps the proof only during this call.
	prover := a.prover
	hasProof, err := prover.ensureProof(ctx, header)
	if err == nil && prover.isNodeHalted {
		err = a.client.reportDispute(0)
	}
	if !hasProof || err != nil {
		return false, err
	}
	if a.startHeight != nil {
		err = a.proveStart(ctx, &prover)
	}
	if err == nil && a.isStateKnown {
		isProven, err = prover.verifyState(ctx, header, a.state)
	}
	if err != nil || (a.isStateKnown && height < prover.proven.FirstHeight) {
		return isProven, err
	}
	proven, err := prover.findStateAt(ctx, height)
	if proven != nil {
		a.state, a.isStateKnown = *proven, true
	}
	return isProven, err
}
