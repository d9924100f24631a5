// Package proofcmd has the commands for receipts, checkpoints and evidence.
package proofcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/internal/cli/view"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

func NewVerifyCommand(a *app.App) *cobra.Command {
	return a.NewCommand("verify FILE --genesis FILE", "Check a receipt, an evidence record or a fork report offline", func(ctx context.Context, arguments []string) error {
		getVerifier := a.StartLoadingVerifier()
		genesis, err := a.RequireGenesis()
		if err != nil {
			return err
		}
		verifier, err := getVerifier(genesis)
		if err != nil {
			return err
		}
		document, err := home.ParseFile(app.ResolveInput(arguments[0]), verifier.VerifyDocument)
		if err != nil {
			return fmt.Errorf("not verified against %s: %w", cmp.Or(a.CheckpointPath, a.GenesisPath), err)
		}
		if a.CheckpointPath == "" {
			if err := compareWithUserCheckpoint(a, genesis, document); err != nil {
				return err
			}
		}
		if document.Receipt != nil {
			return reportVerifiedReceipt(ctx, a, genesis, document.Receipt)
		}
		if document.ForkReport != nil {
			a.RecordForkReport(genesis, document.ForkReport)
		}
		return printVerdict(a, document)
	})
}

// printVerdict prints what a verified evidence record or fork report proves, without its proofs.
func printVerdict(a *app.App, document *verify.Document) error {
	if record := document.Evidence; record != nil {
		return a.PrintResult(map[string]any{"valid": true, "type": record.Type, "conflict": record.Conflict, "offenders": record.Offenders}, func() {
			a.PrintLine("Valid evidence: %s by validators %v", record.Conflict, record.Offenders)
			a.PrintTable(app.Row{"First vote:", record.Evidence.First.Link}, app.Row{"Second vote:", record.Evidence.Second.Link})
		})
	}
	report := document.ForkReport
	return a.PrintResult(map[string]any{
		"valid": true, "type": report.Type, "height": report.Height,
		"offenders": report.Offenders, "offender_stake": report.OffenderStake, "total_stake": report.TotalStake,
	}, func() { a.PrintLine("Valid fork report: %s", view.DescribeFork(report)) })
}

// reportVerifiedReceipt prints receipt, and fails unless it is settled and no known fork disputes it.
func reportVerifiedReceipt(ctx context.Context, a *app.App, genesis *types.Genesis, receipt *types.Receipt) error {
	disputedHeight, err := a.FindDisputedHeight(ctx, genesis, receipt.Height)
	if err != nil {
		return app.WithExitCode(app.ExitUnknownOutcome, fmt.Errorf("the receipt is valid, but the check for a fork failed: %w", err))
	}
	verdict := struct {
		IsValid    bool   `json:"valid"`
		IsDisputed bool   `json:"disputed,omitzero"`
		Type       string `json:"type"`
		submit.ItemResult
	}{true, disputedHeight != 0 && receipt.Height >= disputedHeight, receipt.Type, submit.ItemResult{ID: receipt.ID}}
	submit.RecordReceipt(a, &verdict.ItemResult, receipt)
	label := "Valid"
	if verdict.IsDisputed {
		label, err = "Disputed", app.WithExitCode(app.ExitUnknownOutcome, apitypes.NewDisputedProblem(disputedHeight))
	} else if err = submit.CheckSettled(receipt); err != nil {
		err = fmt.Errorf("the receipt proves no settlement: %w", err)
	}
	return errors.Join(err, a.PrintResult(verdict, func() {
		a.PrintLine("%s receipt for ID %q of %s", label, receipt.ID, receipt.Member)
		submit.PrintReceipt(a, receipt)
	}))
}

// compareWithUserCheckpoint refuses a document that verifies from genesis but conflicts
// with the checkpoint that client commands keep, and notes if that cannot confirm it.
func compareWithUserCheckpoint(a *app.App, genesis *types.Genesis, document *verify.Document) error {
	stored, err := app.ReadUserCheckpoint(genesis)
	if stored == nil || stored.Header == nil {
		return err
	}
	verifier, err := verify.NewFromCheckpoint(genesis, stored)
	if err != nil || verifier.VerifyParsedDocument(document) == nil {
		return err
	}
	if header := document.FindProvenHeader(); header != nil {
		if err := types.CheckSameChain(stored.Header, header); err != nil {
			return fmt.Errorf("not verified against the checkpoint that earlier commands have saved: %w", err)
		}
		if header.Era() >= stored.Era {
			return fmt.Errorf("not verified against the checkpoint that earlier commands have saved: block %d does not follow its validators", header.Height)
		}
	}
	a.PrintNote("The document relies on validators before era %d, whose keys may have been withdrawn. A node can supply a current one.", stored.Era)
	return nil
}
