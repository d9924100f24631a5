package nodecmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/view"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/audit"
	"marlowe.example/marrow/internal/operator/rollback"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/replica/slashing/forkwatch"
	"marlowe.example/marrow/internal/storage/checkpointfile"
	"marlowe.example/marrow/types"
)

const DefaultForkReportPath = "fork-report.json"

// auditResult describes the longest of the histories, which do not conflict.
type auditResult struct {
	*audit.Summary
	Offenders     []types.NodeID `json:"offenders"`
	OffenderStake string         `json:"offender_stake"`
	// Disputed is set if a fork has halted a node. Blocks from DisputedHeight on may not be final.
	Disputed       bool   `json:"disputed,omitzero"`
	DisputedHeight uint64 `json:"disputed_height,omitzero"`
}

func NewAuditCommand(a *app.App) *cobra.Command {
	var reportPath, receiptPath string
	var skipsArchive bool
	command := a.NewCommand("audit HOME [HOME]", "Replay and check a stopped node's ledger; with two homes that conflict, write the fork report", func(ctx context.Context, homes []string) error {
		genesis, err := readHomeGenesis(a, homes[0])
		if err != nil {
			return err
		}
		auditor := &audit.Auditor{FS: vfs.Default, Genesis: genesis, GenesisFiles: os.DirFS(homes[0]), Scheme: bls.NewScheme()}
		a.ConnectAuditor(ctx, auditor)
		report, err := compareReceipt(a, auditor, homes[0], receiptPath)
		if err == nil && report == nil && len(homes) == 2 {
			report, err = auditor.CompareDirectories(GetStoreDirectory(homes[0]), GetStoreDirectory(homes[1]))
		}
		if err != nil {
			return err
		}
		if report != nil {
			return reportFork(a, report, reportPath)
		}
		var archiveErr error
		if !skipsArchive {
			archiveErr = auditArchives(ctx, a, genesis, homes)
		}
		return auditHomes(ctx, a, auditor, homes, archiveErr)
	})
	command.Flags().BoolVar(&skipsArchive, "skip-archive", false, "do not read the archive that config.toml names")
	command.Flags().StringVar(&reportPath, "output", "", "`FILE` for the fork report (default "+DefaultForkReportPath+", or only standard output with --json)")
	command.Flags().StringVar(&receiptPath, "receipt", "", "write the fork report if the receipt in `FILE` verifies but is not from the node's history")
	return command
}

func readHomeGenesis(a *app.App, directory string) (*types.Genesis, error) {
	genesis, err := home.ReadGenesis(cmp.Or(a.GenesisPath, filepath.Join(directory, home.GenesisFile)))
	if err != nil {
		return nil, fmt.Errorf("an audit needs a node's home with its genesis.json, or --genesis FILE: %w", err)
	}
	return genesis, nil
}

func auditArchives(ctx context.Context, a *app.App, genesis *types.Genesis, homes []string) error {
	for _, directory := range homes {
		result, err := verifyArchive(ctx, a, genesis, directory)
		if result != nil {
			err = result.checkIntact()
		}
		if err != nil {
			return fmt.Errorf("audit of the archive of %s failed (--skip-archive omits it): %w", directory, err)
		}
	}
	return nil
}

// compareReceipt returns nil if ReceiptPath is empty or the receipt agrees with the home.
func compareReceipt(a *app.App, auditor *audit.Auditor, homeDirectory, receiptPath string) (*types.ForkReport, error) {
	if receiptPath == "" {
		return nil, nil
	}
	verifier, err := a.LoadVerifier(auditor.Genesis)
	if err != nil {
		return nil, err
	}
	document, err := home.ParseFile(app.ResolveInput(receiptPath), verifier.VerifyDocument)
	if err != nil {
		return nil, err
	}
	if document.Receipt == nil {
		return nil, app.NewUsageError("--receipt %s is not a receipt", receiptPath)
	}
	return auditor.CompareReceipt(GetStoreDirectory(homeDirectory), verifier.RootEra(), document.Receipt)
}

func GetStoreDirectory(homeDirectory string) string {
	return filepath.Join(homeDirectory, home.DataSubdirectory, replica.BlocksDirectory)
}

func auditHomes(ctx context.Context, a *app.App, auditor *audit.Auditor, homes []string, archiveErr error) error {
	progress := app.NewThrottle(app.AuditProgressInterval)
	summaries := make([]*audit.Summary, len(homes))
	halt, err := FindHalt(auditor, homes)
	if err != nil {
		return err
	}
	for index, directory := range homes {
		auditor.OnProgress = func(height, tipHeight uint64) {
			progress.Do(func() { a.PrintNote("%s: checked %d of %d blocks", directory, height, tipHeight) })
		}
		if summaries[index], err = auditHome(ctx, a, *auditor, directory); err != nil {
			return fmt.Errorf("audit of %s, which must be the home of a stopped node, failed: %w", directory, err)
		}
	}
	longest := slices.MaxFunc(summaries, func(left, right *audit.Summary) int { return cmp.Compare(left.Height, right.Height) })
	result := auditResult{Summary: longest, Offenders: []types.NodeID{}, OffenderStake: types.FormatAmount(0, auditor.Genesis.Decimals)}
	verdict := "passed the audit"
	if archiveErr != nil {
		verdict = "replays correctly, but an archive has failed the audit"
	}
	if halt != nil {
		result.Disputed, result.DisputedHeight = true, halt.DisputedHeight
		if halt.Report != nil {
			result.Offenders, result.OffenderStake = halt.Report.Offenders, halt.Report.OffenderStake
		}
		verdict = fmt.Sprintf("replays correctly, but is disputed from height %d", halt.DisputedHeight)
		err = fmt.Errorf("a fork has halted the node, and its blocks from height %d are disputed; see %s in its home",
			halt.DisputedHeight, filepath.Join(home.DataSubdirectory, replica.ForkDirectory, forkwatch.ReportFileName))
	}
	return errors.Join(err, archiveErr, a.PrintResult(result, func() {
		for index, summary := range summaries {
			a.PrintLine("%s %s", homes[index], verdict)
			a.PrintTable(app.Row{"  Height:", summary.Height}, app.Row{"  Block hash:", summary.Hash}, app.Row{"  Replayed from height:", summary.BaseHeight},
				app.Row{"  Transfers:", summary.EntryCounts[types.EntryTransfer]}, app.Row{"  Penalties:", summary.EntryCounts[types.EntryPenalty]}, app.Row{"  Supply:", summary.Supply})
		}
		if len(homes) == 2 {
			a.PrintLine("The two histories do not conflict")
		}
	}))
}

// auditHome starts at the oldest snapshot of a pruned home if no node supplies its blocks, unless --node is given.
func auditHome(ctx context.Context, a *app.App, auditor audit.Auditor, directory string) (*audit.Summary, error) {
	summary, err := auditor.CheckDirectory(ctx, GetStoreDirectory(directory))
	if errors.Is(err, app.ErrBlockNotFetched) && len(a.NodeURLs) == 0 && ctx.Err() == nil {
		a.PrintNote("%s: %v", directory, err)
		auditor.FetchBlock, auditor.FetchHeader = nil, nil
		summary, err = auditor.CheckDirectory(ctx, GetStoreDirectory(directory))
	}
	if err != nil {
		return nil, err
	}
	h := &home.Home{Directory: directory, Genesis: auditor.Genesis}
	if err := rollback.CheckRestore(h, summary.Height); err != nil {
		a.PrintNote("Warning: %s: %v", directory, err)
	}
	if summary.BaseHeight > 0 {
		a.PrintNote("%s has pruned its old blocks. To replay those too, pass --node with the URL of any running node.", directory)
	}
	return summary, rollback.CheckTrustedHeight(h, auditor.Scheme, summary.Height)
}

// FindHalt returns the halt of homes with the lowest disputed height, or nil.
func FindHalt(auditor *audit.Auditor, homes []string) (lowest *forkwatch.Halt, err error) {
	for _, directory := range homes {
		checkpoint := checkpointfile.File{FS: auditor.FS, Path: filepath.Join(directory, home.CheckpointFile)}
		halt, err := forkwatch.ReadHalt(auditor.FS, filepath.Join(directory, home.DataSubdirectory, replica.ForkDirectory), checkpoint, auditor.Genesis, auditor.Scheme)
		if err != nil {
			return nil, fmt.Errorf("read the fork files of %s: %w", directory, err)
		}
		if lowest == nil || (halt != nil && halt.DisputedHeight < lowest.DisputedHeight) {
			lowest = halt
		}
	}
	return lowest, nil
}

func reportFork(a *app.App, report *types.ForkReport, path string) (err error) {
	if !a.IsJSON {
		path = cmp.Or(path, DefaultForkReportPath)
	}
	if file := (app.OutputFile{Flag: "--output", Path: path, Marker: `"offender_stake"`}); path != "" {
		if err = file.CheckWritable(); err == nil {
			err = file.WriteJSON(report)
		}
	}
	if err == nil {
		err = a.PrintResult(report, func() { a.PrintLine("Fork report written to %s; check it with 'marrow verify'", path) })
	}
	return errors.Join(fmt.Errorf("the histories conflict: %s", view.DescribeFork(report)), err)
}
