package client

import (
	"context"
	"time"

	"marlowe.example/marrow/types"
)

// auditIntervalBlocks separates the proofs of a stream's balance, each of which has the deltas of 16 blocks.
const auditIntervalBlocks = 64

// watchAudit detects omitted entries by comparing the sum of a stream's entries with proven balances.
// It gets the entries before their verification, which ends the stream at a false one.
type watchAudit struct {
	client *Client
	prover balanceProver
	// balance is that after the latest event, which is at height. After a cursor, the first proof sets it.
	balance, height uint64
	isBalanceKnown  bool
	nextAuditHeight uint64
	lastAuditTime   time.Time
}

// newWatchHandlers returns the handlers of the entry stream for query.
func (c *Client) newWatchHandlers(ctx context.Context, query EntryQuery, handle func(*Entry) error) eventHandlers {
	selector := buildSelector(query.Account, query.Member)
	// The sum of all accounts is constant, so it shows no omission.
	if !c.verifiesEntries() || selector.Member == "" {
		return eventHandlers{EventEntry: decodeEvent(handle)}
	}
	audit := &watchAudit{
		client: c, prover: balanceProver{client: c, selector: selector, isSummed: true},
		height: parseCursor(query.Cursor).height, lastAuditTime: time.Now(),
	}
	if query.Cursor == "" {
		audit.balance, audit.isBalanceKnown = findGenesisBalance(c.config.Genesis, selector)
	}
	return eventHandlers{
		EventProgress: decodeEvent(func(at *AtBlock) error { return audit.recordProgress(ctx, at) }),
		EventEntry: decodeEvent(func(entry *Entry) error {
			if err := audit.recordEntry(ctx, entry); err != nil {
				return err
			}
			return handle(entry)
		}),
	}
}

func (a *watchAudit) recordProgress(ctx context.Context, at *AtBlock) error {
	if at.IsDisputed {
		return a.client.handleDispute(0)
	}
	if at.Height < max(a.height, a.nextAuditHeight) {
		return nil
	}
	return a.auditBalance(ctx, at.Height)
}

// recordEntry also audits a node that withholds its progress events.
func (a *watchAudit) recordEntry(ctx context.Context, entry *Entry) error {
	genesis := a.client.config.Genesis
	if entry.Height > a.height && time.Since(a.lastAuditTime) > 2*auditIntervalBlocks*genesis.SlotDuration() {
		if err := a.auditBalance(ctx, entry.Height-1); err != nil {
			return err
		}
	}
	amount, err := types.ParseAmount(entry.Amount, genesis.Decimals)
	a.balance, a.height = a.prover.selector.ApplyMovement(a.balance, entry.From, entry.To, amount), entry.Height
	return markInvalid(err)
}

// auditBalance compares a.balance with the balance after the block at height, or else sets it.
func (a *watchAudit) auditBalance(ctx context.Context, height uint64) error {
	defer func() { a.height, a.nextAuditHeight, a.lastAuditTime = height, height+auditIntervalBlocks, time.Now() }()
	header, err := a.client.readFinalHeader(ctx, height)
	if err != nil {
		return err
	}
	// The copy keeps the proof only during this call.
	prover := a.prover
	if a.isBalanceKnown {
		_, err = prover.verifyAmounts(ctx, header, []uint64{a.balance})
		return err
	}
	if hasProof, err := prover.ensureProof(ctx, header); !hasProof || height < prover.proven.FirstHeight {
		return err
	}
	amounts, err := prover.computeAmounts(ctx, height)
	a.balance, a.isBalanceKnown = amounts[0], err == nil
	return err
}
