// Package querycmd has the commands that read the ledger or a node's status.
package querycmd

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/operator/devnet"
)

func NewVersionCommand(a *app.App) *cobra.Command {
	return a.NewCommand("version", "Print the version", func(context.Context, []string) error {
		version, platform := process.ReadVersion(), runtime.GOOS+"/"+runtime.GOARCH
		return a.PrintResult(map[string]string{"version": version, "go_version": runtime.Version(), "platform": platform}, func() {
			a.PrintLine("marrow %s (%s, %s)", version, runtime.Version(), platform)
		})
	})
}

const (
	// anyReadyState is the value of --wait for a host of a failover pair, which may return in either role.
	anyReadyState    = "ready"
	waitNoteInterval = 10 * time.Second
)

func NewStatusCommand(a *app.App) *cobra.Command {
	var expectedState string
	const summary = "Show a node's state, what it waits for, and why payments are slow"
	command := a.NewCommand("status", summary, func(ctx context.Context, _ []string) error {
		if expectedState != "" {
			// With a timeout, the command also waits for a node that does not listen yet.
			a.Timeout = cmp.Or(a.Timeout, app.DefaultTimeout)
		}
		return app.RunQuery(ctx, a, func(c *app.Connection, ctx context.Context) (*client.Status, error) {
			if expectedState == "" {
				return c.Status, nil
			}
			return waitForState(ctx, a, c, client.State(expectedState))
		}, func(status *client.Status) { printStatus(a, status) })
	})
	app.AddChoiceFlag(command, &expectedState, "wait", "wait until the node is ready, and has this `STATE`, of which 'ready' is any of the others",
		anyReadyState, string(client.StateActive), string(client.StateStandby), string(client.StateObserver))
	return command
}

func hasState(status *client.Status, expected client.State) bool {
	return status.State == expected || (expected == anyReadyState && status.State != client.StateRecovering)
}

func waitForState(ctx context.Context, a *app.App, c *app.Connection, expected client.State) (status *client.Status, err error) {
	notes := app.NewThrottle(waitNoteInterval)
	err = devnet.WaitUntil(ctx, func() (err error) {
		if status, err = devnet.CheckReady(ctx, c.Client); err == nil && !hasState(status, expected) {
			err = fmt.Errorf("state is %s, expected %s; waiting reason %q", status.State, expected, status.WaitingReason)
		}
		if err != nil && ctx.Err() == nil {
			notes.Do(func() { a.PrintNote("Still waiting: %v", err) })
		}
		return err
	})
	return status, app.WithExitCode(app.ExitUnknownOutcome, err)
}

func printStatus(a *app.App, status *client.Status) {
	nodeID, finalized := "not registered", status.Finalized
	if status.NodeID != nil {
		nodeID = fmt.Sprint(*status.NodeID)
	}
	a.PrintTable(slices.Concat([]app.Row{
		{"State:", status.State},
		{"Waiting reason:", cmp.Or(status.WaitingReason, "none")},
		{"Ready:", status.IsReady},
		{"Node:", nodeID},
		{"Finalized:", fmt.Sprintf("height %d, round %d, era %d (%s)", finalized.Height, finalized.Round, finalized.Era, app.FormatTime(finalized.BlockTime))},
		{"Block hash:", finalized.Hash},
		{"Peers:", fmt.Sprintf("%d; %s of the stake is connected", status.PeerCount, app.FormatPercent(status.ConnectedStakeRatio))},
	}, listFencingRows(status.Fencing), []app.Row{
		{"Link:", formatLink(status.Link)},
		{"History complete:", status.IsHistoryComplete},
		{"Genesis hash:", status.GenesisHash},
		{"Version:", status.Version},
	})...)
	if status.IsBehind {
		a.PrintLine("BEHIND: the node may lack later blocks, and refuses reads of its latest state without --stale.")
	}
	printWarnings(a, status.Diagnosis)
	printHistoryStatus(a, status.HistoryStatus)
	if status.DisputedHeight != 0 {
		a.PrintLine("DISPUTED: the blocks from height %d on conflict with another finalized branch.", status.DisputedHeight)
	}
	if len(status.MissingValidators) > 0 {
		a.PrintLine("Missing validators (%d), largest first:", status.MissingValidatorCount)
		printValidatorStakes(a, status.MissingValidators)
	}
	printFencingWait(a, status.Fencing)
	printBlockTiming(a, status)
}

// blockResult is a block, and whether its finality was verified against the genesis file.
type blockResult struct {
	*client.Block
	IsVerified bool `json:"verified"`
}

func NewBlockCommand(a *app.App) *cobra.Command {
	const latestHeight = "latest"
	return a.NewCommand("block HEIGHT", "Show a finalized block; HEIGHT may be 'latest'", func(ctx context.Context, arguments []string) error {
		height, err := strconv.ParseUint(arguments[0], 10, 64)
		if err != nil && arguments[0] != latestHeight {
			return app.NewUsageError("HEIGHT is %q, expected a number or %q", arguments[0], latestHeight)
		}
		return app.RunQuery(ctx, a, func(c *app.Connection, ctx context.Context) (*blockResult, error) {
			if arguments[0] == latestHeight {
				list, err := c.ListBlocks(ctx, "", 1)
				if err != nil {
					return nil, err
				}
				for _, latest := range list.Blocks {
					height = latest.Height
				}
			}
			block, err := c.GetBlock(ctx, height)
			if err != nil || c.Config.Genesis == nil {
				return &blockResult{Block: block}, err
			}
			return &blockResult{Block: block, IsVerified: !block.IsDisputed}, verifyBlock(ctx, c, block, height)
		}, func(block *blockResult) { printBlock(a, block) })
	})
}

func verifyBlock(ctx context.Context, c *app.Connection, block *client.Block, height uint64) error {
	genesis := c.Config.Genesis
	proven := genesis.Header()
	if block.Finality != nil {
		if err := c.VerifyFinality(ctx, block.Finality); err != nil {
			return err
		}
		proven = *block.Finality.ProvenHeader()
	}
	if block.Header != proven || proven.Height != height || block.Height != height || block.Hash != proven.Hash() || block.Era != proven.Era() ||
		!block.BlockTime.Equal(genesis.SlotEnd(proven.Slot)) || (height > 0 && block.Votes.Hash() != proven.VotesHash) {
		return fmt.Errorf("%w: block %d does not match its finality proof", client.ErrInvalidResponse, height)
	}
	return nil
}

func printBlock(a *app.App, block *blockResult) {
	rows := []app.Row{
		{"Height:", block.Height}, {"Hash:", block.Hash}, {"Parent hash:", block.Header.ParentHash},
		{"Time:", app.FormatTime(block.BlockTime)}, {"Slot:", block.Header.Slot}, {"Era:", block.Era},
	}
	if counts := block.Counts; counts != nil {
		rows = append(rows, app.Row{"Transactions:", counts.TransactionCount}, app.Row{"Settled:", counts.SettledCount},
			app.Row{"Rejected:", counts.RejectedCount}, app.Row{"Entries:", counts.EntryCount}, app.Row{"Penalties:", counts.PenaltyCount})
		if counts.OpenedCount+counts.ClosedCount > 0 {
			rows = append(rows, app.Row{"Payments opened:", counts.OpenedCount}, app.Row{"Payments closed:", counts.ClosedCount})
		}
	}
	finality := "not verified (pass --genesis)"
	if block.IsVerified {
		finality = "verified"
	} else if block.IsDisputed {
		finality = app.DisputedLabel
	}
	a.PrintTable(append(rows, app.Row{"Finality:", finality})...)
}
