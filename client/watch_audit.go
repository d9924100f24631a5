package client

import (
	"cmp"
	"context"
	"errors"
	"regexp"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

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
	}
	if query.Cursor == CursorLatest {
		audit.startHeight = nil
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
	})
	cancel()
	return cmp.Or(audit.running.Wait(), err)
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
	if entry.Height > a.height && time.Since(a.lastAuditTime) > 2*auditIntervalBlocks*genesis.SlotDuration() {
		if err := a.startAudit(ctx, entry.Height-1); err != nil {
			return err
		}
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
	a.running.Go(func() error {
		if err := a.auditBalance(ctx, height); errors.Is(err, ErrInvalidResponse) || (err != nil && ctx.Err() == nil) {
			a.stopStream()
			return err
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
func (a *watchAudit) proveStart(ctx context.Context, prover *balanceProver, auditHeight uint64) error {
	startHeight := *a.startHeight
	a.startHeight = nil
	start, err := prover.findStateAt(ctx, startHeight)
	if start != nil {
		a.addStartState(start)
	} else if report := a.client.config.OnUnprovenRange; err == nil && report != nil && startHeight < auditHeight {
		report(startHeight+1, auditHeight)
	}
	return err
}

// auditBalance compares a.state with the state after the block at height, and replaces it by the proven one.
func (a *watchAudit) auditBalance(ctx context.Context, height uint64) error {
	header, err := a.client.readFinalHeader(ctx, height)
	if err != nil || height == 0 {
		return err
	}
	// The copy keeps the proof only during this call.
	prover := a.prover
	hasProof, err := prover.ensureProof(ctx, header)
	if hasProof && a.startHeight != nil {
		err = a.proveStart(ctx, &prover, height)
	}
	if hasProof && err == nil && a.isStateKnown {
		_, err = prover.verifyState(ctx, header, a.state)
	}
	if !hasProof || err != nil || height < prover.proven.FirstHeight {
		return err
	}
	proven, err := prover.computeState(ctx, header)
	if err == nil {
		a.state, a.isStateKnown = *proven, true
	}
	return err
}
