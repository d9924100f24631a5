package paycmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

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
	idsPath    string
	// paymentKind is the kind of the payments that the command ends, and outcome their later outcome.
	paymentKind types.ItemKind
	outcome     types.Outcome
}

func NewAcceptCommand(a *app.App) *cobra.Command {
	r := &resolution{app: a, paymentKind: types.ItemHold, outcome: types.OutcomeSettled}
	return r.newCommand(types.ItemAccept, "accept MEMBER [ID] --key FILE", "Settle the hold that MEMBER has made for you under ID")
}

func NewRejectCommand(a *app.App) *cobra.Command {
	r := &resolution{app: a, paymentKind: types.ItemHold, outcome: types.OutcomeRejectedByPayee}
	command := r.newCommand(types.ItemReject, "reject MEMBER [ID] --key FILE --reason CODE", "Release the hold that MEMBER has made for you under ID")
	addReasonFlag(command, &r.Reason)
	app.RequireFlags(command, "reason")
	return command
}

func NewCancelCommand(a *app.App) *cobra.Command {
	r := &resolution{app: a, paymentKind: types.ItemQueued, outcome: types.OutcomeCanceled}
	return r.newCommand(types.ItemCancel, "cancel [MEMBER] [ID] --key FILE", "Remove your payment with ID from its queue")
}

func (r *resolution) newCommand(kind types.ItemKind, usage, summary string) *cobra.Command {
	r.Kind = kind
	r.submission = submit.Submission{Build: r.buildOffline, RunOnline: r.runOnline}
	var signOrSubmit func(context.Context) error
	command := r.app.NewCommand(usage, summary, func(ctx context.Context, arguments []string) error {
		if err := r.parseArguments(arguments); err != nil {
			return app.WithExitCode(app.ExitUsage, err)
		}
		return signOrSubmit(ctx)
	})
	submit.AddKeyFlag(command, &r.submission.KeyPath)
	signOrSubmit = submit.AddSignOnlyFlags(r.app, command, &r.submission, "member")
	command.Flags().StringVar(&r.idsPath, "ids-file", "", "`FILE` with one ID per line, in place of ID")
	command.MarkFlagsMutuallyExclusive("ids-file", "sign-only")
	command.MarkFlagsMutuallyExclusive("ids-file", "receipt")
	return command
}

func (r *resolution) parseArguments(arguments []string) (err error) {
	memberArguments := arguments
	if r.idsPath == "" && len(arguments) > 0 {
		memberArguments, r.PaymentID = arguments[:len(arguments)-1], arguments[len(arguments)-1]
		err = types.ValidateID(r.PaymentID)
	}
	lacksMember := len(memberArguments) == 0 && r.Kind != types.ItemCancel
	if lacksMember || len(memberArguments) > 1 || (r.PaymentID == "" && r.idsPath == "") {
		return fmt.Errorf("got arguments %q, expected the paying MEMBER, and either ID or --ids-file", arguments)
	} else if len(memberArguments) == 0 {
		return err
	}
	r.Payer = memberArguments[0]
	return errors.Join(types.ValidateMemberName(r.Payer), err)
}

// buildItem takes a random id in place of a derived one, which needs a lookup. The ledger ends a payment only once.
func (r *resolution) buildItem(paymentID, id string) (types.Transfer, error) {
	request := r.ResolutionRequest
	request.PaymentID = paymentID
	item, err := request.BuildItem(1)
	item.ID = id
	return item, app.WithExitCode(app.ExitUsage, err)
}

func (r *resolution) buildOffline(_ *types.Genesis, member *client.Member, id string) (*types.Transaction, error) {
	r.Member, r.Payer = member.Name, cmp.Or(r.Payer, member.Name)
	item, err := r.buildItem(r.PaymentID, id)
	return &types.Transaction{Transfers: []types.Transfer{item}}, err
}

func (r *resolution) runOnline(ctx context.Context) error {
	if err := submit.NewReceiptFile(r.submission.ReceiptPath).CheckWritable(); err != nil {
		return err
	}
	key, err := submit.ReadSigningKey(r.submission.KeyPath)
	if err != nil {
		return err
	}
	if r.idsPath == "" {
		return r.app.CallWithGenesis(ctx, func(ctx context.Context, c *app.Connection) error { return r.resolvePayment(ctx, c, key) })
	}
	ids, err := app.ReadStream(app.ResolveInput(r.idsPath), readExactIDs)
	if err != nil {
		return r.app.MarkUnknownOutcome(err)
	}
	return r.app.CallWithGenesis(ctx, func(ctx context.Context, c *app.Connection) error { return r.resolvePayments(ctx, c, key, ids) })
}

func markUnfinishedResolution(cause error) error {
	return app.WithExitCode(app.ExitUnknownOutcome,
		fmt.Errorf("the outcome is not known yet: %w\nRepeat the command, which applies nothing twice", cause))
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
			return markUnfinishedResolution(err)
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

func (r *resolution) identifySigner(ctx context.Context, c *app.Connection, key types.Signer) error {
	member, _, err := submit.IdentifyMember(ctx, c, key.PublicKey())
	if err == nil {
		r.Member, r.Payer = member.Name, cmp.Or(r.Payer, member.Name)
	}
	return err
}

// findPayment returns the latest receipt of a payment that key may end, and completes the request.
func (r *resolution) findPayment(ctx context.Context, c *app.Connection, key types.Signer) (*types.Receipt, error) {
	if err := r.identifySigner(ctx, c, key); err != nil {
		return nil, err
	}
	lookups, err := r.lookUpPayments(ctx, c, []string{r.PaymentID})
	if err != nil {
		return nil, err
	} else if lookups[0].Receipt == nil {
		return nil, submit.UnprovenStatusError{Cause: fmt.Errorf("ID %q of the paying member %q is %s", r.PaymentID, r.Payer, lookups[0].Status)}
	}
	r.PaymentID = lookups[0].Receipt.ID
	return lookups[0].Receipt, nil
}

// lookUpPayments fails if a receipt shows that the signer cannot end the payment with one of ids.
func (r *resolution) lookUpPayments(ctx context.Context, c *app.Connection, ids []string) ([]client.Lookup, error) {
	const maxConcurrentLookups = 8
	lookups := make([]client.Lookup, len(ids))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	for start := 0; start < len(ids); start += client.MaxIDsPerLookup {
		group.Go(func() error {
			page, err := c.LookupOutcomes(ctx, client.LookupRequest{Member: r.Payer, IDs: ids[start:min(start+client.MaxIDsPerLookup, len(ids))]})
			c.ResetTimeout()
			copy(lookups[start:], page)
			for index := 0; index < len(page) && err == nil; index++ {
				err = r.checkPayment(&page[index])
			}
			return err
		})
	}
	return lookups, group.Wait()
}

func (r *resolution) checkPayment(lookup *client.Lookup) error {
	switch payment := lookup.Receipt; {
	case payment == nil:
	case payment.Kind != r.paymentKind:
		return client.NewProblem(client.CodeInvalidRequest, "ID %q of member %q is not a %v: it is %s, as %s",
			lookup.ID, r.Payer, r.paymentKind, payment.Status, run.DescribeContent(payment))
	case r.paymentKind == types.ItemHold && payment.To.Member != r.Member:
		return client.NewProblem(client.CodeInvalidRequest,
			"only the payee can %v a hold: %q is for %v, but --key signs for member %q", r.Kind, lookup.ID, payment.To, r.Member)
	case r.paymentKind == types.ItemQueued && r.Payer != r.Member:
		return client.NewProblem(client.CodeInvalidRequest, "only the payer can cancel a payment, but --key signs for member %q", r.Member)
	}
	return nil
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
