package submit

import (
	"context"
	"errors"
	"fmt"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

// ReportReceipt saves and prints a verified receipt, and fails if it is a rejection.
func ReportReceipt(ctx context.Context, a *app.App, c *app.Connection, receipt *types.Receipt, path string, result any) error {
	saveErr := saveReceipt(ctx, c, receipt, path)
	printErr := a.PrintResult(result, func() {
		PrintReceipt(a, receipt)
		if path != "" && saveErr == nil {
			a.PrintLine("Receipt verified and written to %s", path)
		} else {
			a.PrintLine("Receipt verified")
		}
	})
	if receipt.Status == types.StatusRejected {
		rejection := fmt.Errorf("rejected as %s; a new attempt needs a new ID", DescribeReason(receipt.Reason))
		return app.WithExitCode(app.ExitFailure, errors.Join(rejection, saveErr, printErr))
	}
	if err := errors.Join(saveErr, printErr); err != nil {
		// Exit code 1 would tell a script that no money has moved.
		return app.WithExitCode(app.ExitUnknownOutcome, fmt.Errorf("settled, but the output is incomplete: %w\nFetch it with: marrow receipt %s %q", err, receipt.Member, receipt.ID))
	}
	return nil
}

func saveReceipt(ctx context.Context, c *app.Connection, receipt *types.Receipt, path string) error {
	if path == "" {
		return nil
	}
	if err := c.AttachSteps(ctx, receipt, c.DocumentVerifier); err != nil {
		return err
	}
	return NewReceiptFile(path).WriteJSON(receipt)
}

func PrintReceipt(a *app.App, receipt *types.Receipt) {
	status := string(receipt.Status)
	if receipt.Reason != "" {
		status += " (" + receipt.Reason + ")"
	}
	a.PrintLine("%s at %s: %s", status, app.FormatBlock(client.AtBlock{Height: receipt.Height, BlockTime: receipt.BlockTime}), run.DescribeContent(receipt))
	if receipt.SecondaryID != "" {
		a.PrintLine("%q is a secondary ID of the payment %q", receipt.SecondaryID, receipt.ID)
	}
	if receipt.Key != (types.PublicKey{}) {
		a.PrintLine("Signed with key %v", receipt.Key)
	}
}

func DescribeReason(reason string) string {
	outcome, err := types.ParseOutcome(reason)
	if err != nil {
		return reason
	}
	return reason + ": " + outcome.Description()
}
