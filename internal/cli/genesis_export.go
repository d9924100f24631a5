package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/cli/successor"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// genesisExport is one run of "marrow genesis export".
type genesisExport struct {
	*app
	options                                      successor.Options
	hasHeight                                    bool
	blockHash                                    types.Hash
	removed                                      []uint
	home, otherHome, reportPath, outputDirectory string

	// sources are those of home and of any otherHome.
	sources []*successor.Source
}

// laterItemsFile describes the items of one home that the successor lacks.
type laterItemsFile struct {
	Home string `json:"home"`
	File string `json:"file"`
	successor.ItemCounts
}

func (a *app) newExportGenesisCommand() (command *cobra.Command) {
	e := &genesisExport{app: a}
	command = a.newCommand("export --home DIRECTORY", "Write the genesis of a successor network from a stopped node's home", func(ctx context.Context, _ []string) error {
		e.hasHeight = command.Flag("height").Changed
		return e.run(ctx)
	})
	addHomeFlag(command, &e.home)
	flags := command.Flags()
	flags.StringVar(&e.outputDirectory, "output", "successor", "new `DIRECTORY` for the genesis and its files")
	flags.Uint64Var(&e.options.Height, "height", 0, "finalized `HEIGHT` to continue from (default with --fork-report: the last common block)")
	flags.StringVar(&e.reportPath, "fork-report", "", "apply the penalties of the fork report in `FILE`")
	flags.StringVar(&e.otherHome, "other-home", "", "also list the later transfers of this home `DIRECTORY`, which is on the other branch")
	flags.UintSliceVar(&e.removed, "remove-validator", nil, "return the deposits of these validator `INDEXES`, which will not run the successor")
	flags.Func("block-hash", "fail unless the block at --height has this `HASH`; required for a disputed block", func(text string) error {
		return e.blockHash.UnmarshalText([]byte(text))
	})
	flags.Func("start", "start `TIME` of the successor in RFC 3339 (default the block's time)", func(text string) error {
		return e.options.Time.UnmarshalText([]byte(text))
	})
	return command
}

func (e *genesisExport) run(ctx context.Context) error {
	homes, progress := slices.DeleteFunc([]string{e.home, e.otherHome}, func(path string) bool { return path == "" }), newThrottle(auditProgressInterval)
	for _, directory := range homes {
		source, err := successor.OpenSource(directory, bls.NewScheme())
		if err != nil {
			return fmt.Errorf("%s is not the home of a stopped node: %w", directory, err)
		}
		defer source.Close()
		source.OnProgress = func(height, lastHeight uint64) {
			progress.Do(func() { e.printNote("%s: read %d of %d blocks", directory, height, lastHeight) })
		}
		if e.sources = append(e.sources, source); source.Genesis.Hash() != e.sources[0].Genesis.Hash() {
			return newUsageError("--home and --other-home belong to different networks")
		}
	}
	if err := e.completeOptions(); err != nil {
		return err
	}
	if err := os.Mkdir(e.outputDirectory, 0o755); err != nil {
		return newUsageError("%w: pass a new directory with --output", err)
	}
	genesis, files, err := e.writeFiles(ctx, homes)
	if err != nil {
		return errors.Join(err, os.RemoveAll(e.outputDirectory))
	}
	return e.printSummary(genesis, files)
}

// completeOptions checks the flags against the fork report and the home.
func (e *genesisExport) completeOptions() error {
	for _, index := range e.removed {
		if index >= types.MaxValidators {
			return newUsageError("--remove-validator is %d, expected a validator index", index)
		}
		e.options.Removed.Add(types.NodeID(index))
	}
	disputedHeight, err := e.applyReport()
	if err != nil {
		return err
	}
	if !e.hasHeight {
		return newUsageError("pass --height, or with --fork-report a report whose branches have a common parent")
	}
	hash, err := e.sources[0].ReadHash(e.options.Height)
	switch {
	case err != nil || hash == e.blockHash:
		return err
	case e.blockHash != types.Hash{}:
		return fmt.Errorf("block %d of %s has the hash %v, expected %v: use a home of the agreed branch", e.options.Height, e.home, hash, e.blockHash)
	case e.options.Height >= disputedHeight:
		return newUsageError("blocks from height %d are disputed; if the members have chosen the branch of %s, pass --block-hash %v", disputedHeight, e.home, hash)
	}
	return nil
}

// applyReport returns the lowest height that the given report or the home's own disputes.
func (e *genesisExport) applyReport() (disputedHeight uint64, _ error) {
	source, disputedHeight := e.sources[0], uint64(math.MaxUint64)
	halt, err := findHalt(&source.Auditor, []string{e.home})
	if halt != nil {
		disputedHeight = halt.DisputedHeight
	}
	if err != nil || e.reportPath == "" {
		return disputedHeight, err
	}
	document, err := home.ParseFile(e.reportPath, verify.ParseDocument)
	if err != nil {
		return 0, err
	}
	report := document.ForkReport
	if report == nil {
		return 0, newUsageError("%s is not a fork report", e.reportPath)
	}
	if err := source.VerifyReport(report); err != nil {
		return 0, fmt.Errorf("%s: %w", e.reportPath, err)
	}
	if e.options.ApplyReport(report); !e.hasHeight && !report.LacksCommonParent {
		e.options.Height, e.hasHeight = report.Height-1, true
	}
	if halt == nil || halt.Report == nil || halt.Report.LacksCommonParent {
		disputedHeight = math.MaxUint64 // The given report is at least as precise.
	}
	return min(disputedHeight, report.FindDisputedHeight()), nil
}

// writeFiles writes the genesis last, so that an interrupted export leaves none.
func (e *genesisExport) writeFiles(ctx context.Context, homes []string) (*types.Genesis, []laterItemsFile, error) {
	genesis, err := successor.Export(ctx, e.sources[0], e.options, e.outputDirectory)
	if err != nil {
		return nil, nil, err
	}
	files := make([]laterItemsFile, len(homes))
	for index, name := range []string{"later-transfers.csv", "later-transfers-other.csv"}[:len(homes)] {
		file := &files[index]
		file.Home, file.File = homes[index], filepath.Join(e.outputDirectory, name)
		err := outputFile{path: file.File}.write(func(output io.Writer) error {
			commonHeight, err := e.sources[index].FindCommonHeight(e.sources[0], e.options.Height)
			if err == nil {
				file.ItemCounts, err = e.sources[index].WriteLaterItems(ctx, commonHeight, output)
			}
			return err
		})
		if err != nil {
			return nil, nil, err
		}
	}
	return genesis, files, outputFile{path: filepath.Join(e.outputDirectory, home.GenesisFile)}.writeJSON(genesis)
}

func (e *genesisExport) printSummary(genesis *types.Genesis, files []laterItemsFile) error {
	supply, err := genesis.SumSupply()
	if err != nil {
		return err
	}
	path, formattedSupply := filepath.Join(e.outputDirectory, home.GenesisFile), types.FormatAmount(supply, genesis.Decimals)
	penalized := slices.AppendSeq([]types.NodeID{}, e.options.Penalized.All())
	removed := slices.AppendSeq([]types.NodeID{}, e.options.Removed.Subtract(e.options.Penalized).All())
	return e.printResult(map[string]any{
		"file": path, "hash": genesis.Hash(), "height": e.options.Height, "block_hash": genesis.Predecessor.BlockHash,
		"supply": formattedSupply, "penalized": penalized, "removed": removed, "later_transfers": files,
	}, func() {
		e.printTable(row{"Genesis:", path}, row{"Hash:", genesis.Hash()}, row{"From height:", e.options.Height}, row{"Block hash:", genesis.Predecessor.BlockHash},
			row{"Supply:", formattedSupply}, row{"Validators:", len(genesis.Validators)}, row{"Penalized:", penalized}, row{"Removed:", removed})
		for _, file := range files {
			e.printLine("%s lists %d transfers and %d operations of %s that the successor lacks", file.File, file.TransferCount, file.OperationCount, file.Home)
		}
	})
}
