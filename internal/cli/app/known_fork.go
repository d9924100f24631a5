package app

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// forkCheckTimeout bounds how long "marrow verify" waits for a node.
const forkCheckTimeout = 2 * time.Second

// The name prefixes of the saved reports. An obsolete fork has its own file, so that it cannot displace another.
const (
	forkReportPrefix         = "fork-report"
	obsoleteForkReportPrefix = "old-fork-report"
)

func locateUserForkReport(genesis *types.Genesis, prefix string) (string, error) {
	checkpoint, err := locateUserCheckpoint(genesis)
	return filepath.Join(filepath.Dir(checkpoint.Path), fmt.Sprintf("%s-%v.json", prefix, genesis.Hash())), err
}

// readUserDisputedHeight returns the first height that the saved report disputes, or 0 without one.
func readUserDisputedHeight(genesis *types.Genesis, prefix string) (uint64, error) {
	path, err := locateUserForkReport(genesis, prefix)
	if info, _ := os.Stat(path); err == nil && info != nil {
		return home.ParseFile(path, func(data []byte) (uint64, error) {
			report := new(types.ForkReport)
			err := verify.DecodeStrict(data, report)
			return report.FindDisputedHeight(), err
		})
	}
	return 0, nil
}

// SaveUserForkReport keeps the verified report with the lowest disputed height.
func SaveUserForkReport(genesis *types.Genesis, report *types.ForkReport) error {
	prefix := forkReportPrefix
	checkpoint, checkpointErr := ReadUserCheckpoint(genesis)
	if checkpoint != nil && IsForkObsolete(genesis, checkpoint, report) {
		prefix = obsoleteForkReportPrefix
	}
	path, pathErr := locateUserForkReport(genesis, prefix)
	savedHeight, heightErr := readUserDisputedHeight(genesis, prefix)
	isKnown := savedHeight != 0 && savedHeight <= report.FindDisputedHeight()
	if err := errors.Join(pathErr, heightErr, checkpointErr); err != nil || isKnown {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return OutputFile{Path: path}.WriteJSON(report)
}

// IsForkObsolete reports whether the fork precedes checkpoint by more than the unbonding period, and
// its offenders hold less than a third of the checkpoint's stake. Nodes, which know the deposits, can still halt on it.
func IsForkObsolete(genesis *types.Genesis, checkpoint *verify.Checkpoint, report *types.ForkReport) bool {
	if checkpoint.Header == nil || checkpoint.Era <= report.Era || checkpoint.Header.Height <= report.Height+genesis.UnbondingBlocks {
		return false
	}
	set, err := checkpoint.BuildSet(genesis)
	return err == nil && !set.ReachesThird(set.SumStake(types.NewBitmap(report.Offenders...)))
}

// RecordForkReport saves a verified report, and notes a failure.
func (a *App) RecordForkReport(genesis *types.Genesis, report *types.ForkReport) {
	if err := SaveUserForkReport(genesis, report); err != nil {
		a.PrintNote("Cannot save the fork report; set XDG_STATE_HOME to a writable directory: %v", err)
	}
}

// fetchForkReport records the report of a halted node. Without a valid one, the halt is only that node's claim.
func (a *App) fetchForkReport(ctx context.Context, c *Connection) {
	genesis := c.Config.Genesis
	if savedHeight, _ := readUserDisputedHeight(genesis, forkReportPrefix); savedHeight != 0 && savedHeight <= c.Status.DisputedHeight {
		return
	}
	if report, err := c.GetForkReport(ctx); err == nil && verify.New(genesis).VerifyForkReport(report) == nil {
		a.RecordForkReport(genesis, report)
	}
}

// FindDisputedHeight returns the first height that the saved report disputes, or 0. Unless that includes
// receiptHeight, it asks the configured nodes. Only a flag requires an answer. Without one, an obsolete fork counts too.
func (a *App) FindDisputedHeight(ctx context.Context, genesis *types.Genesis, receiptHeight uint64) (uint64, error) {
	height, err := readUserDisputedHeight(genesis, forkReportPrefix)
	isNodeRequired, isDisputed := len(a.NodeURLs) > 0 || a.homeFlagValue != "", height != 0 && height <= receiptHeight
	if err != nil || isDisputed {
		return height, err
	}
	if a.hasConfiguredNode() {
		if height, err = a.fetchDisputedHeight(ctx); err == nil || isNodeRequired {
			return height, err
		}
		a.PrintNote("Verified offline, because no node of %s or %s says whether it knows of a fork: %v", NodeVariable, HomeVariable, err)
	}
	if height, err = readUserDisputedHeight(genesis, obsoleteForkReportPrefix); height != 0 && height <= receiptHeight {
		a.PrintNote("The fork at height %d is old, so the network may have ignored it: pass --node to check.", height)
	}
	return height, err
}

// fetchDisputedHeight asks each node separately, because failover skips a halted one. It fails if none answers.
func (a *App) fetchDisputedHeight(ctx context.Context) (minHeight uint64, _ error) {
	urls := a.listNodeURLs()
	heights, failures := make([]uint64, len(urls)), make([]error, len(urls))
	var group sync.WaitGroup
	for index, url := range urls {
		node := &App{
			Printer: Printer{Stdout: io.Discard, Stderr: io.Discard}, NodeURLs: []string{url}, GenesisPath: a.GenesisPath,
			tokenPath: a.tokenPath, authorityPath: a.authorityPath, nodeHomeDirectory: a.nodeHomeDirectory,
			Timeout: cmp.Or(a.Timeout, forkCheckTimeout),
		}
		group.Go(func() {
			failures[index] = node.CallNodes(ctx, func(_ context.Context, c *Connection) error {
				heights[index] = c.Status.DisputedHeight
				return nil
			})
		})
	}
	if group.Wait(); !slices.Contains(failures, nil) {
		return 0, failures[0]
	}
	for _, height := range heights {
		minHeight = min(cmp.Or(minHeight, height), cmp.Or(height, minHeight))
	}
	return minHeight, nil
}
