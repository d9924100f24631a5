package cli

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/operator/devnet"
)

func (a *app) newVersionCommand() *cobra.Command {
	return a.newCommand("version", "Print the version", func(context.Context, []string) error {
		version, platform := process.ReadVersion(), runtime.GOOS+"/"+runtime.GOARCH
		return a.printResult(map[string]string{"version": version, "go_version": runtime.Version(), "platform": platform}, func() {
			a.printLine("marrow %s (%s, %s)", version, runtime.Version(), platform)
		})
	})
}

func (a *app) newStatusCommand() *cobra.Command {
	var expectedState string
	const summary = "Show a node's state, what it waits for, and why payments are slow"
	command := a.newCommand("status", summary, func(ctx context.Context, _ []string) error {
		if expectedState != "" {
			// With a timeout, the command also waits for a node that does not listen yet.
			a.timeout = cmp.Or(a.timeout, defaultTimeout)
		}
		return runQuery(ctx, a, func(c *connection, ctx context.Context) (*client.Status, error) {
			if expectedState == "" {
				return c.status, nil
			}
			return c.waitForState(ctx, client.State(expectedState))
		}, a.printStatus)
	})
	addChoiceFlag(command, &expectedState, "wait", "wait until the node is ready and has this `STATE`", string(client.StateActive), string(client.StateStandby), string(client.StateObserver))
	return command
}

func (c *connection) waitForState(ctx context.Context, expected client.State) (status *client.Status, err error) {
	err = devnet.WaitUntil(ctx, func() (err error) {
		if status, err = devnet.CheckReady(ctx, c.Client); err == nil && status.State != expected {
			return fmt.Errorf("state is %s, expected %s; waiting reason %q", status.State, expected, status.WaitingReason)
		}
		return err
	})
	return status, WithExitCode(ExitUnknownOutcome, err)
}

func (a *app) printStatus(status *client.Status) {
	nodeID, finalized := "not registered", status.Finalized
	if status.NodeID != nil {
		nodeID = fmt.Sprint(*status.NodeID)
	}
	a.printTable(slices.Concat([]row{
		{"State:", status.State},
		{"Waiting reason:", cmp.Or(status.WaitingReason, "none")},
		{"Ready:", status.IsReady},
		{"Node:", nodeID},
		{"Finalized:", fmt.Sprintf("height %d, round %d, era %d (%s)", finalized.Height, finalized.Round, finalized.Era, formatTime(finalized.BlockTime))},
		{"Block hash:", finalized.Hash},
		{"Peers:", fmt.Sprintf("%d; %s of the stake is connected", status.PeerCount, formatPercent(status.ConnectedStakeRatio))},
	}, listFencingRows(status.Fencing), []row{
		{"Link:", formatLink(status.Link)},
		{"History complete:", status.IsHistoryComplete},
		{"Genesis hash:", status.GenesisHash},
		{"Version:", status.Version},
	})...)
	if status.IsBehind {
		a.printLine("BEHIND: the node may lack later blocks, and refuses reads of its latest state without --stale.")
	}
	a.printWarnings(status.Diagnosis)
	a.printHistoryStatus(status.HistoryStatus)
	if status.DisputedHeight != 0 {
		a.printLine("DISPUTED: the blocks from height %d on conflict with another finalized branch.", status.DisputedHeight)
	}
	if len(status.MissingValidators) > 0 {
		a.printLine("Missing validators (%d), largest first:", status.MissingValidatorCount)
		a.printValidatorStakes(status.MissingValidators)
	}
	a.printFencingWait(status.Fencing)
	a.printBlockTiming(status)
}

// blockResult is a block, and whether its finality was verified against the genesis file.
type blockResult struct {
	*client.Block
	IsVerified bool `json:"verified"`
}

func (a *app) newBlockCommand() *cobra.Command {
	const latestHeight = "latest"
	return a.newCommand("block HEIGHT", "Show a finalized block; HEIGHT may be 'latest'", func(ctx context.Context, arguments []string) error {
		height, err := strconv.ParseUint(arguments[0], 10, 64)
		if err != nil && arguments[0] != latestHeight {
			return newUsageError("HEIGHT is %q, expected a number or %q", arguments[0], latestHeight)
		}
		return runQuery(ctx, a, func(c *connection, ctx context.Context) (*blockResult, error) {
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
			if err != nil || c.config.Genesis == nil {
				return &blockResult{Block: block}, err
			}
			return &blockResult{Block: block, IsVerified: !block.IsDisputed}, c.verifyBlock(ctx, block, height)
		}, a.printBlock)
	})
}

func (c *connection) verifyBlock(ctx context.Context, block *client.Block, height uint64) error {
	genesis := c.config.Genesis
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

func (a *app) printBlock(block *blockResult) {
	rows := []row{
		{"Height:", block.Height}, {"Hash:", block.Hash}, {"Parent hash:", block.Header.ParentHash},
		{"Time:", formatTime(block.BlockTime)}, {"Slot:", block.Header.Slot}, {"Era:", block.Era},
	}
	if counts := block.Counts; counts != nil {
		rows = append(rows, row{"Transactions:", counts.TransactionCount}, row{"Settled:", counts.SettledCount},
			row{"Rejected:", counts.RejectedCount}, row{"Entries:", counts.EntryCount}, row{"Penalties:", counts.PenaltyCount})
	}
	finality := "not verified (pass --genesis)"
	if block.IsVerified {
		finality = "verified"
	} else if block.IsDisputed {
		finality = disputedLabel
	}
	a.printTable(append(rows, row{"Finality:", finality})...)
}
