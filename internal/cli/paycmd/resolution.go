package paycmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

// resolution is one run of "marrow accept", "marrow reject" or "marrow cancel".
type resolution struct {
	client.ResolutionRequest
	app        *app.App
	submission submit.Submission
	// paymentKind is the kind of the payments that the command ends, and outcome their later outcome.
	paymentKind types.ItemKind
	outcome     types.Outcome
}

func NewAcceptCommand(a *app.App) *cobra.Command {
	r := &resolution{app: a, paymentKind: types.ItemHold, outcome: types.OutcomeSettled}
	return r.newCommand(types.ItemAccept, "accept MEMBER ID --key FILE", "Settle the hold that MEMBER has made for you under ID")
}

func NewRejectCommand(a *app.App) *cobra.Command {
	r := &resolution{app: a, paymentKind: types.ItemHold, outcome: types.OutcomeRejectedByPayee}
	command := r.newCommand(types.ItemReject, "reject MEMBER ID --key FILE --reason CODE", "Release the hold that MEMBER has made for you under ID")
	addReasonFlag(command, &r.Reason)
	app.RequireFlags(command, "reason")
	return command
}

func NewCancelCommand(a *app.App) *cobra.Command {
	r := &resolution{app: a, paymentKind: types.ItemQueued, outcome: types.OutcomeCanceled}
	return r.newCommand(types.ItemCancel, "cancel [MEMBER] ID --key FILE", "Remove your payment with ID from its queue")
}

func (r *resolution) newCommand(kind types.ItemKind, usage, summary string) *cobra.Command {
	r.Kind = kind
	r.submission = submit.Submission{Build: r.buildOffline, RunOnline: r.runOnline}
	var signOrSubmit func(context.Context) error
	command := r.app.NewCommand(usage, summary, func(ctx context.Context, arguments []string) error {
		r.PaymentID = arguments[len(arguments)-1]
		err := types.ValidateID(r.PaymentID)
		if len(arguments) > 1 {
			r.Payer, err = arguments[0], errors.Join(types.ValidateMemberName(arguments[0]), err)
		}
		if err != nil {
			return app.WithExitCode(app.ExitUsage, err)
		}
		return signOrSubmit(ctx)
	})
	submit.AddKeyFlag(command, &r.submission.KeyPath)
	signOrSubmit = submit.AddSignOnlyFlags(r.app, command, &r.submission, "member")
	return command
}

// buildOffline uses the random id, since it cannot look up which derived IDs are used. The ledger ends a payment only once.
func (r *resolution) buildOffline(_ *types.Genesis, member *client.Member, id string) (*types.Transaction, error) {
	r.Member, r.Payer = member.Name, cmp.Or(r.Payer, member.Name)
	item, err := r.BuildItem(1)
	item.ID = id
	return &types.Transaction{Transfers: []types.Transfer{item}}, app.WithExitCode(app.ExitUsage, err)
}

func (r *resolution) runOnline(ctx context.Context) error {
	if err := submit.NewReceiptFile(r.submission.ReceiptPath).CheckWritable(); err != nil {
		return err
	}
	key, err := submit.ReadSigningKey(r.submission.KeyPath)
	if err != nil {
		return err
	}
	return r.app.CallWithGenesis(ctx, func(ctx context.Context, c *app.Connection) error { return r.resolvePayment(ctx, c, key) })
}

// resolvePayment reports the payment's receipt, and succeeds if that has r.outcome.
func (r *resolution) resolvePayment(ctx context.Context, c *app.Connection, key types.Signer) error {
	defer c.StartPrefetch(ctx, r.submission.ReceiptPath != "")()
	var payment *types.Receipt
	err := submit.ConfirmRefusal(ctx, r.app, c, func() (err error) {
		payment, err = r.findPayment(ctx, c, key)
		return err
	})
	if err != nil {
		return err
	}
	result, verdict := &submit.ItemResult{ID: payment.ID}, error(nil)
	if result.IsRepeat = r.hasOutcome(payment); payment.Status.IsOpen() {
		var refusal string
		if payment, refusal, err = r.sendResolution(ctx, c, key, payment); err != nil {
			return app.WithExitCode(app.ExitUnknownOutcome,
				fmt.Errorf("the outcome is not known yet: %w\nRepeat the command, which applies nothing twice", err))
		} else if payment.Status.IsOpen() {
			verdict = app.WithExitCode(app.ExitOpenPayment,
				fmt.Errorf("the %v was rejected as %s, and the payment is still %s", r.Kind, submit.DescribeReason(refusal), payment.Status))
		}
	}
	if verdict == nil && !r.hasOutcome(payment) {
		verdict = fmt.Errorf("the %v has no effect, because the payment is %s", r.Kind, payment.Status)
	}
	submit.RecordReceipt(r.app, result, payment)
	return submit.ReportVerdict(ctx, r.app, c, payment, r.submission.ReceiptPath, result, verdict)
}

func (r *resolution) hasOutcome(payment *types.Receipt) bool {
	return payment.Status == r.outcome.Status() && payment.Reason == r.outcome.Reason()
}

// findPayment returns the latest receipt of a payment that key may end, and completes the request.
func (r *resolution) findPayment(ctx context.Context, c *app.Connection, key types.Signer) (*types.Receipt, error) {
	member, _, err := submit.IdentifyMember(ctx, c, key.PublicKey())
	if err != nil {
		return nil, err
	}
	r.Member, r.Payer = member.Name, cmp.Or(r.Payer, member.Name)
	lookups, err := c.LookupOutcomes(ctx, client.LookupRequest{Member: r.Payer, IDs: []string{r.PaymentID}})
	if err != nil {
		return nil, err
	}
	switch payment := lookups[0].Receipt; {
	case payment == nil:
		return nil, submit.UnprovenStatusError{Cause: fmt.Errorf("ID %q of the paying member %q is %s", r.PaymentID, r.Payer, lookups[0].Status)}
	case payment.Kind != r.paymentKind:
		return nil, client.NewProblem(client.CodeInvalidRequest, "ID %q of member %q is not a %v: it is %s, as %s",
			r.PaymentID, r.Payer, r.paymentKind, payment.Status, run.DescribeContent(payment))
	case r.paymentKind == types.ItemHold && payment.To.Member != r.Member:
		return nil, client.NewProblem(client.CodeInvalidRequest,
			"only the payee can %v a hold: it is for %v, but --key signs for member %q", r.Kind, payment.To, r.Member)
	case r.paymentKind == types.ItemQueued && r.Payer != r.Member:
		return nil, client.NewProblem(client.CodeInvalidRequest, "only the payer can cancel a payment, but --key signs for member %q", r.Member)
	default:
		r.PaymentID = payment.ID
		return payment, nil
	}
}

// sendResolution returns the latest receipt of the open payment, and the reason for a rejection of the resolution.
func (r *resolution) sendResolution(
	ctx context.Context, c *app.Connection, key types.Signer, payment *types.Receipt,
) (latest *types.Receipt, refusal string, _ error) {
	resolved, err := c.Resolve(ctx, key, r.ResolutionRequest)
	if err == nil {
		err = submit.CheckIncluded(&resolved.Outcome)
	}
	if err != nil {
		return nil, "", err
	}
	latest, refusal = cmp.Or(resolved.Payment, payment), resolved.Outcome.Reason
	if refusal == types.OutcomeUnknownPayment.String() {
		// After a long halt, a payment can be past its deadline for some blocks before one closes it.
		latest, err = c.WaitForFinalReceipt(ctx, latest)
	}
	return latest, refusal, err
}
