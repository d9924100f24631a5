package nodecmd

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/backup"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

const backupProgressInterval = 5 * time.Second

const backupHelp = `Copy a node's home into a new directory, and verify the copy. The node can keep running.

The backup has the node's keys, and its data has every member's transfers. Only its owner can
read it, and it is not encrypted. It has neither the digest store nor the node's own archive.`

const restoreHelp = `Verify a backup, and copy it into the home of a stopped node.

A home that has files needs --replace. They then move into a directory named old-TIME, and the
home keeps its trusted checkpoint if that is the later one. The digest store stays as it is.`

// backupResult is the JSON output of backup and restore.
type backupResult struct {
	CreatedAt   time.Time  `json:"created_at"`
	GenesisHash types.Hash `json:"genesis_hash"`
	HasData     bool       `json:"has_data"`
	Height      uint64     `json:"height"`
	FileCount   int        `json:"file_count"`
	SizeBytes   int64      `json:"size_bytes"`
	Damage      []string   `json:"damage,omitempty"`
	Warnings    []string   `json:"warnings,omitempty"`
	Replaced    []string   `json:"replaced,omitempty"`
}

func NewBackupCommand(a *app.App) *cobra.Command {
	options := backup.CreateOptions{OnProgress: newBackupProgress(a)}
	command := a.NewCommand("backup OUTPUT_DIRECTORY --home DIRECTORY",
		"Copy a node's home while it runs, and verify the copy",
		func(ctx context.Context, arguments []string) error {
			options.OutputDirectory = arguments[0]
			manifest, err := backup.Create(ctx, options)
			if err != nil {
				return err
			}
			return reportBackup(a, "Wrote and verified "+options.OutputDirectory, manifest)
		})
	command.Long = backupHelp
	app.AddHomeFlag(command, &options.HomeDirectory)
	command.Flags().BoolVar(&options.SkipsData, "skip-data", false,
		"copy only the keys, the configuration, the genesis and the trusted checkpoint")
	return command
}

func NewRestoreCommand(a *app.App) (command *cobra.Command) {
	options := backup.RestoreOptions{OnProgress: newBackupProgress(a)}
	var verifiesOnly bool
	command = a.NewCommand("restore BACKUP_DIRECTORY --home DIRECTORY",
		"Verify a backup, and copy it into a stopped node's home",
		func(ctx context.Context, arguments []string) (err error) {
			options.BackupDirectory = arguments[0]
			if options.Genesis, err = readExpectedGenesis(a, command.Flag("genesis").Changed); err != nil {
				return err
			}
			if verifiesOnly {
				return verifyBackup(ctx, a, options)
			}
			return restoreBackup(ctx, a, options)
		})
	command.Long = restoreHelp
	flags := command.Flags()
	flags.StringVar(&options.HomeDirectory, "home", "", "`DIRECTORY` that gets the backup's files")
	flags.BoolVar(&options.ReplacesFiles, "replace", false,
		"move the home's present files into a directory named old-TIME")
	flags.BoolVar(&verifiesOnly, "verify-only", false,
		"check the backup's files against its manifest, and write nothing")
	command.MarkFlagsOneRequired("home", "verify-only")
	command.MarkFlagsMutuallyExclusive("home", "verify-only")
	command.MarkFlagsMutuallyExclusive("replace", "verify-only")
	return command
}

// readExpectedGenesis returns nil without a genesis. MARROW_GENESIS may name the very file that is lost or damaged.
func readExpectedGenesis(a *app.App, hasFlag bool) (*types.Genesis, error) {
	if a.GenesisPath == "" {
		return nil, nil
	}
	genesis, err := home.ReadGenesis(a.GenesisPath)
	if err == nil || hasFlag {
		return genesis, err
	}
	if !errors.Is(err, fs.ErrNotExist) {
		a.PrintNote("Ignoring %s: %v", app.GenesisVariable, err)
	}
	return nil, nil
}

func verifyBackup(ctx context.Context, a *app.App, options backup.RestoreOptions) error {
	manifest, err := backup.Verify(ctx, options.BackupDirectory, options.Genesis, options.OnProgress)
	if err != nil {
		return err
	}
	return reportBackup(a, "Verified "+options.BackupDirectory, manifest)
}

func restoreBackup(ctx context.Context, a *app.App, options backup.RestoreOptions) error {
	if a.CheckpointPath != "" {
		options.ReadCheckpoint = func(genesis *types.Genesis) (*verify.Checkpoint, error) {
			return app.ReadNodeCheckpoint(genesis, a.CheckpointPath)
		}
	}
	result, err := backup.Restore(ctx, options)
	if errors.Is(err, backup.ErrHomeNotEmpty) {
		return fmt.Errorf("%w\nPass --replace to move them into a directory named old-TIME", err)
	} else if err != nil {
		return err
	}
	return printBackup(a, "Restored and verified "+options.HomeDirectory,
		result.Manifest, result.Warnings, result.ReplacedDirectories)
}

func newBackupProgress(a *app.App) backup.ProgressFunc {
	throttle := app.NewThrottle(backupProgressInterval)
	return func(step string, doneBytes int64) {
		throttle.Do(func() { a.PrintNote("%s %s", formatMegabytes(doneBytes), step) })
	}
}

func formatMegabytes(sizeBytes int64) string { return fmt.Sprintf("%.2f MB", float64(sizeBytes)/1e6) }

func printBackup(a *app.App, title string, manifest *backup.Manifest, warnings, replaced []string) error {
	for _, gap := range slices.Concat(manifest.Gaps, manifest.LostVotes) {
		warnings = append(slices.Clip(warnings), "the backup is incomplete: "+gap)
	}
	result := backupResult{
		CreatedAt: manifest.CreatedAt, GenesisHash: manifest.GenesisHash, HasData: manifest.HasData,
		Height: manifest.Height, FileCount: len(manifest.Files), SizeBytes: manifest.CountBytes(),
		Damage: manifest.Damage, Warnings: warnings, Replaced: replaced,
	}
	for _, warning := range warnings {
		a.PrintNote("Warning: %s", warning)
	}
	return a.PrintResult(result, func() {
		data := "none"
		if result.HasData {
			data = fmt.Sprint("through height ", result.Height)
		}
		rows := []app.Row{
			{"  Created:", app.FormatTime(result.CreatedAt)}, {"  Genesis hash:", result.GenesisHash}, {"  Blocks:", data},
			{"  Files:", fmt.Sprintf("%d, with %s", result.FileCount, formatMegabytes(result.SizeBytes))},
		}
		for _, description := range result.Damage {
			rows = append(rows, app.Row{"  Damage:", description})
		}
		for _, directory := range replaced {
			rows = append(rows, app.Row{"  Former files:", directory})
		}
		a.PrintLine("%s", title)
		a.PrintTable(rows...)
	})
}

// reportBackup prints manifest, and fails if that lists damage or gaps.
func reportBackup(a *app.App, title string, manifest *backup.Manifest) error {
	switch err := printBackup(a, title, manifest, manifest.Omissions, nil); {
	case err != nil:
		return err
	case len(manifest.Damage) > 0:
		return errors.New("the backup is an exact copy of damaged data. Check the node's disk, and keep the earlier backups. " +
			"Copy a damaged key or genesis file from one of them. The node repairs other files at its next daily check or start: " +
			"then take another backup")
	case len(manifest.Gaps) > 0:
		return app.WithExitCode(app.ExitUnknownOutcome, errors.New("the backup can be restored, but lacks history. "+
			"Keep the earlier backups, and take another once 'marrow status' shows that the history is complete"))
	}
	return nil
}
