package genesiscmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/keycmd"
	"marlowe.example/marrow/internal/cli/nodecmd"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/successor"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// genesisExport is one run of "marrow genesis export".
type genesisExport struct {
	*app.App
	options                           successor.Options
	hasHeight, hasLostBranch          bool
	keepsConflicts, hasLostVotes      bool
	blockHash                         types.Hash
	removed, kept                     []uint
	home, reportPath, outputDirectory string
	otherHomes, receiptPaths, added   []string

	// sources are those of home and of otherHomes.
	sources []*successor.Source
}

func NewExportGenesisCommand(a *app.App) (command *cobra.Command) {
	e := &genesisExport{App: a}
	e.options.OwnerKeys = map[string]types.PublicKey{}
	command = a.NewCommand("export --home DIRECTORY", "Write the genesis of a successor network from a stopped node's home", func(ctx context.Context, _ []string) error {
		e.hasHeight = command.Flag("height").Changed
		return e.run(ctx)
	})
	app.AddHomeFlag(command, &e.home)
	flags := command.Flags()
	flags.StringVar(&e.outputDirectory, "output", "successor", "new `DIRECTORY` for the genesis and its files")
	flags.Uint64Var(&e.options.Height, "height", 0, "finalized `HEIGHT` to continue from (default with --fork-report: the last common block)")
	flags.StringVar(&e.reportPath, "fork-report", "", "apply the penalties of the fork report in `FILE`")
	flags.StringArrayVar(&e.otherHomes, "other-home", nil,
		"home `DIRECTORY` with the most blocks of a branch, for its transfers, revocations and offenses (repeatable)")
	flags.StringArrayVar(&e.receiptPaths, "receipt", nil, "receipt `FILE` that proves a block final which the homes have above their tips (repeatable)")
	flags.BoolVar(&e.hasLostBranch, "lost-branch", false, "export although no member's node has one branch of the fork")
	flags.BoolVar(&e.hasLostVotes, "lost-votes", false, "export although a home's logs of votes are damaged")
	flags.BoolVar(&e.keepsConflicts, "keep-conflicts", false, "export a chosen branch although another has revoked the key of one of its transfers")
	flags.Func("owner-key", "`MEMBER=KEY`, if the branches have replaced an owner key by different keys (repeatable)",
		e.addOwnerKey)
	flags.UintSliceVar(&e.removed, "remove-validator", nil, "return the deposits of these validator `INDEXES`, which will not run the successor")
	flags.UintSliceVar(&e.kept, "keep-validator", nil, "keep these validator `INDEXES` although they have left in a discarded block, or are pending")
	flags.StringArrayVar(&e.added, "add-validator", nil,
		"`MEMBER,DEPOSIT,HOST:PORT,FILE` of a new validator, where FILE has the output of 'marrow keys show HOME' (repeatable)")
	flags.Func("block-hash", "fail unless the block at --height has this `HASH`; required for a disputed block", func(text string) error {
		return e.blockHash.UnmarshalText([]byte(text))
	})
	flags.Func("start", "start `TIME` of the successor in RFC 3339 (default 1 ms after the block's time)", func(text string) error {
		return e.options.Time.UnmarshalText([]byte(text))
	})
	return command
}

func (e *genesisExport) addOwnerKey(text string) (err error) {
	member, keyText, hasKey := strings.Cut(text, "=")
	if _, isRepeated := e.options.OwnerKeys[member]; isRepeated || !hasKey {
		return errors.New("expected MEMBER=KEY, once per member")
	}
	e.options.OwnerKeys[member], err = keycmd.ParsePublicKey(keyText)
	return err
}

func (e *genesisExport) run(ctx context.Context) error {
	homes, progress := append([]string{e.home}, e.otherHomes...), app.NewThrottle(app.AuditProgressInterval)
	for _, directory := range homes {
		source, err := successor.OpenSource(directory, bls.NewScheme())
		if err != nil {
			return fmt.Errorf("%s is not the home of a stopped node: %w", directory, err)
		}
		defer source.Close()
		e.ConnectAuditor(ctx, &source.Auditor)
		source.OnProgress = func(height, lastHeight uint64) {
			progress.Do(func() { e.PrintNote("%s: read %d of %d blocks", directory, height, lastHeight) })
		}
		if e.sources = append(e.sources, source); source.Genesis.Hash() != e.sources[0].Genesis.Hash() {
			return app.NewUsageError("--home and --other-home belong to different networks")
		}
	}
	return successor.ExplainFailure(ctx, e.sources, e.exportSources(ctx, homes))
}

func (e *genesisExport) exportSources(ctx context.Context, homes []string) error {
	if err := successor.CheckVoteLogs(e.sources); err != nil && e.hasLostVotes {
		e.PrintNote("Warning: %v", err)
	} else if err != nil {
		return fmt.Errorf("%w\nan offender could keep its deposit: use another home of that branch, "+
			"or pass --lost-votes to export with the votes that remain", err)
	}
	successor.ShareHeaders(e.sources)
	for _, path := range e.receiptPaths {
		document, err := home.ParseFile(path, verify.ParseDocument)
		if err != nil {
			return err
		}
		if err := successor.ApplyReceipt(e.sources, document.Receipt); err != nil {
			return fmt.Errorf("--receipt %s: %w", path, err)
		}
	}
	if err := e.completeOptions(); err != nil {
		return err
	}
	if err := os.Mkdir(e.outputDirectory, 0o755); err != nil {
		return app.NewUsageError("%w: pass a new directory with --output", err)
	}
	genesis, files, err := e.writeFiles(ctx, homes)
	if err != nil {
		return errors.Join(err, os.RemoveAll(e.outputDirectory))
	}
	return e.printSummary(genesis, files)
}

func addValidatorIndexes(validators *types.Bitmap, flagName string, indexes []uint) error {
	for _, index := range indexes {
		if index >= types.MaxValidators {
			return app.NewUsageError("--%s is %d, expected a validator index", flagName, index)
		}
		validators.Add(types.NodeID(index))
	}
	return nil
}

// completeOptions checks the flags against the fork report and the home.
func (e *genesisExport) completeOptions() error {
	if err := cmp.Or(addValidatorIndexes(&e.options.Removed, "remove-validator", e.removed), addValidatorIndexes(&e.options.Kept, "keep-validator", e.kept)); err != nil {
		return err
	}
	if err := e.parseAddedValidators(); err != nil {
		return err
	}
	disputedHeight, err := e.applyReport()
	if err != nil {
		return err
	}
	if !e.hasHeight {
		return app.NewUsageError("pass --height, or with --fork-report a report whose branches have a common parent")
	}
	hash, err := e.sources[0].ReadHash(e.options.Height)
	switch {
	case err != nil || hash == e.blockHash:
		return err
	case e.blockHash != types.Hash{}:
		return fmt.Errorf("block %d of %s has the hash %v, expected %v: use a home of the agreed branch", e.options.Height, e.home, hash, e.blockHash)
	case e.options.Height >= disputedHeight:
		return app.NewUsageError("blocks from height %d are disputed; if the members have chosen the branch of %s, pass --block-hash %v", disputedHeight, e.home, hash)
	}
	return nil
}

// applyReport returns the lowest height that the given report or the home's own disputes.
func (e *genesisExport) applyReport() (disputedHeight uint64, _ error) {
	source, disputedHeight := e.sources[0], uint64(math.MaxUint64)
	halt, err := nodecmd.FindHalt(&source.Auditor, []string{e.home})
	if halt != nil {
		disputedHeight = halt.DisputedHeight
	}
	if halt != nil && halt.Report != nil {
		e.options.Reports = []*types.ForkReport{halt.Report}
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
		return 0, app.NewUsageError("%s is not a fork report", e.reportPath)
	}
	if err := source.VerifyReport(report); err != nil {
		return 0, fmt.Errorf("%s: %w", e.reportPath, err)
	}
	if !report.LacksEvidence {
		e.options.Reports = nil // The homes' own reports can differ, and all members must export the same genesis.
	}
	if e.options.Reports = append(e.options.Reports, report); !e.hasHeight && !report.LacksCommonParent {
		e.options.Height, e.hasHeight = report.Height-1, true
	}
	if halt == nil || halt.Report == nil || halt.Report.LacksCommonParent {
		disputedHeight = math.MaxUint64 // The given report is at least as precise.
	}
	return min(disputedHeight, report.FindDisputedHeight()), nil
}

// writeFiles writes the genesis last, so that an interrupted export leaves none.
func (e *genesisExport) writeFiles(ctx context.Context, homes []string) (*types.Genesis, *successor.Reconciliation, error) {
	branches, err := successor.ReadBranches(ctx, e.sources, &e.options)
	if err != nil {
		return nil, nil, err
	}
	if !e.hasLostBranch && slices.ContainsFunc(e.options.Reports, branches.LacksBranch) {
		return nil, nil, app.NewUsageError("no given home has one branch of the fork, so the successor would lose its " +
			"transfers and key revocations: pass its home with --other-home, or --lost-branch if no node has it")
	}
	if !e.keepsConflicts {
		if err := branches.CheckKeptTransfers(ctx); err != nil {
			return nil, nil, err
		}
	}
	genesis, err := successor.Export(ctx, branches, &e.options, e.outputDirectory)
	if err != nil {
		return nil, nil, err
	}
	writeFile := func(path string, write func(io.Writer) error) error { return app.OutputFile{Path: path}.Write(write) }
	files, err := branches.WriteReconciliation(ctx, genesis, homes, e.outputDirectory, writeFile)
	if err != nil {
		return nil, nil, err
	}
	return genesis, files, app.OutputFile{Path: filepath.Join(e.outputDirectory, home.GenesisFile)}.WriteJSON(genesis)
}

func (e *genesisExport) printSummary(genesis *types.Genesis, files *successor.Reconciliation) error {
	supply, err := genesis.SumSupply()
	if err != nil {
		return err
	}
	path, formattedSupply := filepath.Join(e.outputDirectory, home.GenesisFile), types.FormatAmount(supply, genesis.Decimals)
	penalized := slices.AppendSeq([]types.NodeID{}, e.options.Penalized.All())
	removed := slices.AppendSeq([]types.NodeID{}, e.options.Removed.Subtract(e.options.Penalized).All())
	return e.PrintResult(map[string]any{
		"file": path, "hash": genesis.Hash(), "height": e.options.Height, "block_hash": genesis.Predecessor.BlockHash,
		"supply": formattedSupply, "penalized": penalized, "removed": removed, "later_transfers": files.LaterFiles,
		"repayment_count": files.RepaymentCount, "conflicts": files.Conflicts, "kept_conflicts": files.KeptConflicts,
		"shortfall_count": files.ShortfallCount, "unproven": files.Unproven, "timed_out_count": files.TimedOutCount,
	}, func() {
		e.PrintTable(app.Row{"Genesis:", path}, app.Row{"Hash:", genesis.Hash()}, app.Row{"From height:", e.options.Height}, app.Row{"Block hash:", genesis.Predecessor.BlockHash},
			app.Row{"Supply:", formattedSupply}, app.Row{"Validators:", len(genesis.Validators)}, app.Row{"Penalized:", penalized}, app.Row{"Removed:", removed})
		for _, file := range files.LaterFiles {
			e.PrintLine("%s lists %d transfers and %d operations of %s, up to height %d, that the successor lacks",
				file.File, file.TransferCount, file.OperationCount, file.Home, file.Height)
		}
		e.PrintLine("%s has %d transfers for 'marrow genesis repay', and %s has %d on which the branches differ",
			successor.RepaymentsFile, files.RepaymentCount, successor.ConflictsFile, files.Conflicts.TransferCount)
		if files.TimedOutCount > 0 {
			e.PrintLine("%s lists %d holds and queued payments that were left open, and count as timed_out", successor.OpenPaymentsFile, files.TimedOutCount)
		}
		if files.ShortfallCount > 0 {
			e.PrintLine("%s lists %d accounts whose funds do not cover their repayments", successor.ShortfallsFile, files.ShortfallCount)
		}
		if unproven := files.Unproven; unproven != (successor.ItemCounts{}) {
			e.PrintLine("%s lists %d transfers and %d operations of blocks that a lost node may have finalized: "+
				"if a member has a receipt of one, all members export again with --receipt", successor.UnprovenFile, unproven.TransferCount, unproven.OperationCount)
		}
		if kept := files.KeptConflicts; kept != (successor.ItemCounts{}) {
			e.PrintLine("%s lists %d transfers and %d operations that the successor includes although another branch revoked their keys: "+
				"an earlier --height leaves them out", successor.KeptConflictsFile, kept.TransferCount, kept.OperationCount)
		}
	})
}
