package submit

import (
	"cmp"
	"context"
	"slices"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/types"
)

func AddWaitFlag(command *cobra.Command, waits *bool) {
	command.Flags().BoolVar(waits, "wait", false, "wait until a reserved or queued payment is final, or for --timeout")
}

// ReadLaterOutcomes calls handle for each of one member's open payments that has ended, with its index in receipts.
// With waits, it first waits for all to end: for --timeout, or else for the default one after the last deadline.
// That timeout is no error if a current block shows that the payments are still open.
func ReadLaterOutcomes(
	ctx context.Context, a *app.App, c *app.Connection, receipts []*types.Receipt, waits bool, handle func(index int, final *types.Receipt),
) (err error) {
	latest := slices.Clone(receipts)
	recordFinal := func(index int, final *types.Receipt) {
		latest[index] = final
		handle(index, final)
	}
	switch {
	case len(receipts) == 0:
	case waits:
		err = waitForLaterOutcomes(ctx, a, c, receipts, recordFinal)
	default:
		// A submission returns the first outcome, and gridlock resolution can end a payment in that very block.
		query := client.LookupRequest{Member: receipts[0].Member}
		for _, receipt := range receipts {
			query.IDs = append(query.IDs, receipt.ID)
		}
		var lookups []client.Lookup
		lookups, err = c.LookupOutcomes(ctx, query)
		for index, lookup := range lookups {
			if lookup.Status.IsFinal() {
				recordFinal(index, lookup.Receipt)
			}
		}
	}
	if err == nil {
		err = c.ConfirmOpenReceipts(ctx, latest, c.StartedAt, handle)
	}
	return app.WithExitCode(app.ExitUnknownOutcome, err)
}

func waitForLaterOutcomes(ctx context.Context, a *app.App, c *app.Connection, receipts []*types.Receipt, handle func(int, *types.Receipt)) error {
	last := slices.MaxFunc(receipts, func(left, right *types.Receipt) int { return cmp.Compare(left.Deadline, right.Deadline) })
	a.PrintNote("Open payments: %d. Waiting for their final outcomes, which are due by %s.", len(receipts), app.FormatTime(last.Deadline.Time()))
	defer c.SuspendTimeout()()
	// The local clock can differ from the ledger's.
	waitContext, cancel := context.WithTimeout(ctx, cmp.Or(a.Timeout, last.Deadline.Time().Sub(last.BlockTime)+app.DefaultTimeout))
	defer cancel()
	if err := c.WaitForFinalReceipts(waitContext, receipts, handle); ctx.Err() != nil || waitContext.Err() == nil {
		return err
	}
	return nil
}

// ReadLatest is ReadLaterOutcomes for one receipt of any status. It returns receipt unless there is a later one.
func ReadLatest(ctx context.Context, a *app.App, c *app.Connection, receipt *types.Receipt, waits bool) (*types.Receipt, error) {
	if !receipt.Status.IsOpen() {
		return receipt, nil
	}
	err := ReadLaterOutcomes(ctx, a, c, []*types.Receipt{receipt}, waits, func(_ int, final *types.Receipt) { receipt = final })
	return receipt, err
}
