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

// ReportReceipt saves and prints a verified receipt, and returns the result of CheckSettled.
func ReportReceipt(ctx context.Context, a *app.App, c *app.Connection, receipt *types.Receipt, path string, result any) error {
	verdict := CheckSettled(receipt)
	if verdict != nil && receipt.Status.IsFinal() {
		verdict = fmt.Errorf("%w; a new attempt needs a new ID", verdict)
	}
	return ReportVerdict(ctx, a, c, receipt, path, result, verdict)
}

// ReportVerdict saves and prints a verified receipt. verdict is the command's error if the output is complete.
func ReportVerdict(
	ctx context.Context, a *app.App, c *app.Connection, receipt *types.Receipt, path string, result any, verdict error,
) error {
	saveErr := saveReceipt(ctx, c, receipt, path)
	outputErr := errors.Join(saveErr, a.PrintResult(result, func() {
		PrintReceipt(a, receipt)
		if path != "" && saveErr == nil {
			a.PrintLine("Receipt verified and written to %s", path)
		} else {
			a.PrintLine("Receipt verified")
		}
	}))
	if outputErr == nil || (verdict != nil && receipt.Status.IsFinal()) {
		return errors.Join(verdict, outputErr)
	}
	// Exit code 1 would tell a script that no money has moved.
	return app.WithExitCode(app.ExitUnknownOutcome, fmt.Errorf("%s, but the output is incomplete: %w\nFetch it with: marrow receipt %s %q",
		receipt.Status, outputErr, receipt.Member, receipt.ID))
}

// CheckSettled returns nil for a settled item, an error with ExitOpenPayment for an open payment, and else one with ExitFailure.
func CheckSettled(receipt *types.Receipt) error {
	switch status := receipt.Status; {
	case status == types.StatusSettled:
		return nil
	case status.IsOpen():
		return app.WithExitCode(app.ExitOpenPayment, fmt.Errorf("%s\nGet its final outcome with: marrow receipt %s %q --wait",
			DescribeReason(string(status)), receipt.Member, receipt.ID))
	case status == types.StatusRejected:
		return app.WithExitCode(app.ExitFailure, fmt.Errorf("rejected as %s", DescribeReason(receipt.Reason)))
	default:
		return app.WithExitCode(app.ExitFailure, errors.New(DescribeReason(string(status))))
	}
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
		status += " (" + run.FormatReason(receipt.Reason, run.GetPayeeReason(receipt)) + ")"
	}
	a.PrintLine("%s at %s: %s", status, app.FormatBlock(client.AtBlock{Height: receipt.Height, BlockTime: receipt.BlockTime}), run.DescribeContent(receipt))
	if receipt.Kind.HasDeadline() {
		a.PrintLine("%s", describeTerms(receipt))
	}
	if receipt.SecondaryID != "" {
		a.PrintLine("%q is a secondary ID of the payment %q", receipt.SecondaryID, receipt.ID)
	}
	if receipt.Key != (types.PublicKey{}) {
		a.PrintLine("Signed with key %v", receipt.Key)
	}
}

// describeTerms requires the receipt of a hold or a queued payment.
func describeTerms(receipt *types.Receipt) string {
	description := "A hold"
	if receipt.Kind == types.ItemQueued {
		description = fmt.Sprintf("A payment with queue priority %d", receipt.Priority)
	}
	if receipt.FirstHeight != 0 {
		description += fmt.Sprintf(", open since height %d", receipt.FirstHeight)
	}
	return description + ", with the deadline " + app.FormatTime(receipt.Deadline.Time())
}

func DescribeReason(reason string) string {
	outcome, err := types.ParseOutcome(reason)
	if err != nil {
		return reason
	}
	return reason + ": " + outcome.Description()
}
