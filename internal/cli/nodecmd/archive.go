package nodecmd

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/view"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/types"
)

// maxPrintedRanges bounds the ranges of heights in an error message.
const maxPrintedRanges = 10

type heightRange struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// archiveResult is a history.ArchiveReport.
type archiveResult struct {
	LastHeight       uint64        `json:"last_height"`
	DamagedBlocks    []heightRange `json:"damaged_blocks"`
	DamagedIndex     []heightRange `json:"damaged_index"`
	MissingHeaders   []heightRange `json:"missing_headers"`
	UnindexedHeights []heightRange `json:"unindexed_heights"`
}

func convertHeights(heights interval.Set) []heightRange {
	ranges := make([]heightRange, len(heights))
	for index := range heights {
		ranges[index] = heightRange(heights[index])
	}
	return ranges
}

// describeHeights returns nil if ranges is empty.
func describeHeights(problem string, ranges []heightRange) error {
	var parts []string
	for _, heights := range ranges[:min(len(ranges), maxPrintedRanges)] {
		parts = append(parts, interval.Range(heights).FormatText())
	}
	if len(ranges) == 0 {
		return nil
	} else if len(ranges) > maxPrintedRanges {
		parts = append(parts, fmt.Sprintf("and %d more ranges, which --json lists", len(ranges)-maxPrintedRanges))
	}
	return fmt.Errorf("%s: %s", problem, strings.Join(parts, ", "))
}

func (r *archiveResult) checkIntact() error {
	return errors.Join(
		describeHeights("heights whose block is missing or damaged in the archive", r.DamagedBlocks),
		describeHeights("heights whose index is missing or damaged in the archive", r.DamagedIndex),
		describeHeights("archived heights whose header the node has yet to fetch", r.MissingHeaders),
		describeHeights("archived heights whose index the node has yet to build or upload", r.UnindexedHeights))
}

func NewArchiveCommand(a *app.App) *cobra.Command {
	const summary = "Read every object of a node's archive, and check it against the node's data"
	verify := a.NewCommand("verify HOME", summary, func(ctx context.Context, homes []string) error {
		genesis, err := readHomeGenesis(a, homes[0])
		if err != nil {
			return err
		}
		result, err := verifyArchive(ctx, a, genesis, homes[0])
		if err != nil {
			return err
		} else if result == nil {
			return app.NewUsageError("%s has no config.toml that sets archive", homes[0])
		}
		damage := result.checkIntact()
		return errors.Join(damage, a.PrintResult(result, func() {
			if damage == nil {
				a.PrintLine("The archive has all %d blocks that are due, and their index", result.LastHeight)
			}
		}))
	})
	return app.NewGroup("archive", "List the archive nodes, or check a node's archive", newListArchiveNodesCommand(a), verify)
}

// verifyArchive returns nil if the home in directory has no archive.
func verifyArchive(ctx context.Context, a *app.App, genesis *types.Genesis, directory string) (*archiveResult, error) {
	config, err := home.ReadConfig(directory)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	h := &home.Home{Directory: directory, Genesis: genesis, Config: config}
	remote, err := h.OpenArchive(vfs.Default)
	if remote == nil {
		return nil, err
	}
	store, err := blockstore.OpenReadOnly(vfs.Default, GetStoreDirectory(directory), genesis)
	if err != nil {
		return nil, err
	}
	defer store.Close()
	if err := store.CheckTip(); err != nil {
		return nil, err
	}
	progress := app.NewThrottle(app.AuditProgressInterval)
	verifier := history.ArchiveVerifier{
		FS: vfs.Default, Directory: filepath.Join(h.DataDirectory(), home.HistoryDirectory), Genesis: genesis,
		Source: store, Archive: remote, HasRetention: config.Retention.Duration > 0,
		OnProgress: func(height, lastHeight uint64) {
			progress.Do(func() { a.PrintNote("%s: reading archived block %d of %d", directory, height, lastHeight) })
		},
	}
	report, err := verifier.VerifyObjects(ctx)
	if err != nil {
		return nil, err
	}
	return &archiveResult{
		LastHeight: report.LastHeight, DamagedBlocks: convertHeights(report.DamagedBlocks),
		DamagedIndex: convertHeights(report.DamagedIndex), MissingHeaders: convertHeights(report.MissingHeaders),
		UnindexedHeights: convertHeights(report.UnindexedHeights),
	}, nil
}

func newListArchiveNodesCommand(a *app.App) *cobra.Command {
	readList := func(c *app.Connection, _ context.Context) (*apitypes.ArchiveNodeList, error) {
		if c.Status.ArchiveNodes == nil {
			return nil, errors.New("the network has no archive nodes before protocol version 5")
		}
		return c.Status.ArchiveNodes, nil
	}
	const summary = "List the nodes that keep every block, and what each has attested"
	return a.NewCommand("nodes", summary, func(ctx context.Context, _ []string) error {
		return app.RunQuery(ctx, a, readList, func(list *apitypes.ArchiveNodeList) {
			a.PrintTable(view.ListArchiveNodeRows(list.Nodes)...)
			if list.AttestedHeight == 0 {
				a.PrintLine("No block is attested by %d stores yet, so no node deletes any.", list.RequiredStoreCount)
			} else {
				a.PrintLine("At least %d stores attest the blocks through height %d, so other nodes may delete those.",
					list.RequiredStoreCount, list.AttestedHeight)
			}
			if len(list.NextNodes) > 0 {
				a.PrintLine("")
				a.PrintLine("This list takes effect once a majority of it has attested all pruned blocks:")
				a.PrintTable(view.ListArchiveNodeRows(list.NextNodes)...)
			}
			view.PrintArchiveNodeProblems(a, list)
		})
	})
}
