package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/home"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

func (a *app) newVerifyCommand() *cobra.Command {
	var checkpointPath string
	command := a.newCommand("verify FILE --genesis FILE", "Check a receipt, an evidence record or a fork report offline", func(_ context.Context, arguments []string) error {
		verifier, err := a.loadVerifier(checkpointPath)
		if err != nil {
			return err
		}
		document, err := home.ParseFile(resolveInput(arguments[0]), verifier.VerifyDocument)
		if err != nil {
			return fmt.Errorf("not verified against %s: %w", a.genesisPath, err)
		}
		return a.printVerdict(document)
	})
	command.Flags().StringVar(&checkpointPath, "checkpoint", "", "trust only the validator set in `FILE`, from 'marrow checkpoint', and its successors")
	return command
}

// resolveInput maps "-" to standard input.
func resolveInput(path string) string {
	if path == "-" {
		return home.StandardInputPath
	}
	return path
}

func (a *app) loadVerifier(checkpointPath string) (*verify.Verifier, error) {
	genesis, err := a.requireGenesis()
	if err != nil {
		return nil, err
	}
	if checkpointPath == "" {
		return verify.New(genesis), nil
	}
	return home.ParseFile(checkpointPath, func(data []byte) (*verify.Verifier, error) {
		checkpoint := new(verify.Checkpoint)
		if err := verify.DecodeStrict(data, checkpoint); err != nil {
			return nil, fmt.Errorf("not an output of 'marrow checkpoint': %w", err)
		}
		return verify.NewFromCheckpoint(genesis, checkpoint)
	})
}

// printVerdict prints what a verified document proves, without its proofs.
func (a *app) printVerdict(document *verify.Document) error {
	if record := document.Evidence; record != nil {
		return a.printResult(map[string]any{"valid": true, "type": record.Type, "conflict": record.Conflict, "offenders": record.Offenders}, func() {
			a.printLine("Valid evidence: %s by validators %v", record.Conflict, record.Offenders)
			a.printTable(row{"First vote:", record.Evidence.First.Link}, row{"Second vote:", record.Evidence.Second.Link})
		})
	}
	if report := document.ForkReport; report != nil {
		return a.printResult(map[string]any{
			"valid": true, "type": report.Type, "height": report.Height,
			"offenders": report.Offenders, "offender_stake": report.OffenderStake, "total_stake": report.TotalStake,
		}, func() { a.printLine("Valid fork report: %s", describeFork(report)) })
	}
	receipt := document.Receipt
	verdict := struct {
		IsValid bool   `json:"valid"`
		Type    string `json:"type"`
		itemResult
	}{true, receipt.Type, itemResult{ID: receipt.ID}}
	a.recordReceipt(&verdict.itemResult, receipt)
	return a.printResult(verdict, func() {
		a.printLine("Valid receipt for ID %q of %s", receipt.ID, receipt.Member)
		a.printReceipt(receipt)
	})
}

func describeFork(report *types.ForkReport) string {
	return fmt.Sprintf("two blocks are final at height %d; validators %v, with %s of the total stake of %s, signed conflicting votes",
		report.Height, report.Offenders, report.OffenderStake, report.TotalStake)
}

func (a *app) newCheckpointCommand() *cobra.Command {
	return a.newCommand("checkpoint", "Print the verified current validator set, for 'verify --checkpoint'", func(ctx context.Context, _ []string) error {
		return a.callWithGenesis(ctx, func(ctx context.Context, c *connection) error {
			verifier, err := c.followEras(ctx)
			if err != nil {
				return err
			}
			checkpoint, err := verifier.ExportCheckpoint(verifier.LatestEra())
			if err != nil {
				return err
			}
			return a.printJSON(checkpoint)
		})
	})
}
