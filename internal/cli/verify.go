package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

func (a *app) newVerifyCommand() *cobra.Command {
	return a.newCommand("verify FILE --genesis FILE", "Check a receipt, an evidence record or a fork report offline", func(ctx context.Context, arguments []string) error {
		getVerifier := a.startLoadingVerifier()
		genesis, err := a.requireGenesis()
		if err != nil {
			return err
		}
		verifier, err := getVerifier(genesis)
		if err != nil {
			return err
		}
		document, err := home.ParseFile(resolveInput(arguments[0]), verifier.VerifyDocument)
		if err != nil {
			return fmt.Errorf("not verified against %s: %w", cmp.Or(a.checkpointPath, a.genesisPath), err)
		}
		if a.checkpointPath == "" {
			if err := a.compareWithUserCheckpoint(genesis, document); err != nil {
				return err
			}
		}
		if document.Receipt != nil {
			return a.reportVerifiedReceipt(ctx, genesis, document.Receipt)
		}
		if document.ForkReport != nil {
			a.recordForkReport(genesis, document.ForkReport)
		}
		return a.printVerdict(document)
	})
}

// resolveInput maps "-" to standard input.
func resolveInput(path string) string {
	if path == "-" {
		return home.StandardInputPath
	}
	return path
}

// printVerdict prints what a verified evidence record or fork report proves, without its proofs.
func (a *app) printVerdict(document *verify.Document) error {
	if record := document.Evidence; record != nil {
		return a.printResult(map[string]any{"valid": true, "type": record.Type, "conflict": record.Conflict, "offenders": record.Offenders}, func() {
			a.printLine("Valid evidence: %s by validators %v", record.Conflict, record.Offenders)
			a.printTable(row{"First vote:", record.Evidence.First.Link}, row{"Second vote:", record.Evidence.Second.Link})
		})
	}
	report := document.ForkReport
	return a.printResult(map[string]any{
		"valid": true, "type": report.Type, "height": report.Height,
		"offenders": report.Offenders, "offender_stake": report.OffenderStake, "total_stake": report.TotalStake,
	}, func() { a.printLine("Valid fork report: %s", describeFork(report)) })
}

// reportVerifiedReceipt prints receipt, and fails unless it is settled and no known fork disputes it.
func (a *app) reportVerifiedReceipt(ctx context.Context, genesis *types.Genesis, receipt *types.Receipt) error {
	disputedHeight, err := a.findDisputedHeight(ctx, genesis, receipt.Height)
	if err != nil {
		return WithExitCode(ExitUnknownOutcome, fmt.Errorf("the receipt is valid, but the check for a fork failed: %w", err))
	}
	verdict := struct {
		IsValid    bool   `json:"valid"`
		IsDisputed bool   `json:"disputed,omitzero"`
		Type       string `json:"type"`
		itemResult
	}{true, disputedHeight != 0 && receipt.Height >= disputedHeight, receipt.Type, itemResult{ID: receipt.ID}}
	a.recordReceipt(&verdict.itemResult, receipt)
	label := "Valid"
	if verdict.IsDisputed {
		label, err = "Disputed", WithExitCode(ExitUnknownOutcome, apitypes.NewDisputedProblem(disputedHeight))
	} else if receipt.Status != types.StatusSettled {
		err = fmt.Errorf("the receipt proves a rejection as %s", describeReason(receipt.Reason))
	}
	return errors.Join(err, a.printResult(verdict, func() {
		a.printLine("%s receipt for ID %q of %s", label, receipt.ID, receipt.Member)
		a.printReceipt(receipt)
	}))
}

func describeFork(report *types.ForkReport) string {
	conflict, offense := "two blocks are final at height", "signed conflicting votes"
	if report.LacksCommonParent {
		conflict = "two final blocks are not on one chain, the lower at height"
	}
	if report.LacksEvidence {
		offense = "voted to finalize both"
	}
	return fmt.Sprintf("%s %d; validators %v, with %s of the total stake of %s, %s",
		conflict, report.Height, report.Offenders, report.OffenderStake, report.TotalStake, offense)
}

// compareWithUserCheckpoint refuses a document that verifies from genesis but conflicts
// with the checkpoint that client commands keep, and notes if that cannot confirm it.
func (a *app) compareWithUserCheckpoint(genesis *types.Genesis, document *verify.Document) error {
	stored, err := readUserCheckpoint(genesis)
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
	a.printNote("The document relies on validators before era %d, whose keys may have been withdrawn. A node can supply a current one.", stored.Era)
	return nil
}
