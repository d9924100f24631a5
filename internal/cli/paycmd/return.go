package paycmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/successor"
	"marlowe.example/marrow/internal/payment/returns"
	"marlowe.example/marrow/types"
)

// returnFlags are the arguments and flags of "marrow return".
type returnFlags struct {
	request    returns.Request
	amount     string
	proofPaths []string
}

func NewReturnCommand(a *app.App) *cobra.Command {
	f := new(returnFlags)
	s := f.newSubmission(a)
	var signOrSubmit func(context.Context) error
	const summary = "Pay back all or part of the payment that MEMBER made to you under ID, never more than its amount"
	command := a.NewCommand("return MEMBER ID --key FILE", summary, func(ctx context.Context, arguments []string) error {
		f.request.Payer, f.request.PaymentID = arguments[0], arguments[1]
		if err := f.request.Validate(); err != nil {
			return app.WithExitCode(app.ExitUsage, err)
		}
		return signOrSubmit(ctx)
	})
	submit.AddKeyFlag(command, &s.KeyPath)
	signOrSubmit = submit.AddSignOnlyFlags(a, command, s, "member")
	flags := command.Flags()
	flags.StringVar(&f.amount, "amount", "", "decimal `AMOUNT` to return (default all that is not yet returned)")
	addReasonFlag(command, &f.request.Reason)
	flags.StringVar(&f.request.Name, "id", "",
		"`NAME` of this return among those of the payment; without one, a return of the same amount is a repeat, also of a rejected one")
	flags.StringArrayVar(&f.proofPaths, "proof", nil,
		"when signing offline, the receipt `FILE` of the payment, and of each earlier return of it (repeatable)")
	command.MarkFlagsRequiredTogether("sign-only", "proof")
	return command
}

func addReasonFlag(command *cobra.Command, reason *types.ReasonCode) {
	command.Flags().Func("reason", "ISO 20022 reason `CODE`, such as AC04", func(text string) (err error) {
		*reason, err = types.ParseReasonCode(text)
		return err
	})
}

func (f *returnFlags) newSubmission(a *app.App) *submit.Submission {
	var transfer types.Transfer
	s := new(submit.Submission)
	s.DeriveID = func(ctx context.Context, c *app.Connection, payee string) (_ string, err error) {
		transfer, err = f.prepareReturn(ctx, newOnlineOutcomeSource(a, c), c.Config.Genesis, payee)
		return transfer.ID, err
	}
	s.ConfirmReceipt = func(ctx context.Context, c *app.Connection, receipt *types.Receipt) (*types.Receipt, error) {
		source, decimals := newOnlineOutcomeSource(a, c), c.Config.Genesis.Decimals
		receipt, err := returns.ConfirmRejection(ctx, c.Client, source, decimals, f.request, receipt, c.StartedAt)
		return receipt, app.WithExitCode(app.ExitUnknownOutcome, err)
	}
	s.FindIDOwner = func(ctx context.Context, c *app.Connection) (string, error) {
		lookup, err := c.GetOutcome(ctx, f.request.Payer, f.request.PaymentID)
		if err != nil || lookup.Receipt == nil {
			return "", err
		}
		return lookup.Receipt.To.Member, nil
	}
	s.Build = func(genesis *types.Genesis, payee *client.Member, _ string) (*types.Transaction, error) {
		if len(f.proofPaths) > 0 {
			receipts, err := readReceiptFiles(a, genesis, f.proofPaths)
			if err == nil {
				transfer, err = f.prepareReturn(context.Background(), NewOfflineOutcomeSource(a, genesis, receipts), genesis, payee.Name)
			}
			if err != nil {
				return nil, fmt.Errorf("--proof: %w", err)
			}
		}
		return &types.Transaction{Transfers: []types.Transfer{transfer}}, nil
	}
	return s
}

// prepareReturn returns the transfer to sign, or the earlier one that the command repeats.
func (f *returnFlags) prepareReturn(
	ctx context.Context, source returns.OutcomeSource, genesis *types.Genesis, payee string,
) (_ types.Transfer, err error) {
	request := &f.request
	if request.Payee = payee; f.amount != "" {
		if request.Amount, err = app.ParsePositiveAmount("--amount", f.amount, genesis); err != nil {
			return types.Transfer{}, err
		}
	}
	next, err := returns.Prepare(ctx, source, genesis.Decimals, *request)
	if refusal, isRefused := errors.AsType[returns.NotSettledError](err); isRefused && !refusal.Status.HasReceipt() {
		err = submit.UnprovenStatusError{Cause: err}
	} else if isRefused && refusal.Status.IsOpen() {
		err = app.WithExitCode(app.ExitOpenPayment, err)
	}
	if err != nil {
		return types.Transfer{}, err
	}
	return next.Transfer, nil
}

// newOnlineOutcomeSource adds the results of FindInheritedRejection to the nodes' outcomes.
func newOnlineOutcomeSource(a *app.App, c *app.Connection) returns.OutcomeSource {
	return func(ctx context.Context, query client.LookupRequest) ([]client.Lookup, error) {
		lookups, err := c.LookupOutcomes(ctx, query)
		if problem, isProblem := errors.AsType[*client.Problem](err); !isProblem || !problem.IsInherited || len(query.IDs) > 1 {
			return lookups, err
		}
		lookup, err := FindInheritedRejection(a, c.Config.Genesis, query.Member, query.IDs[0], err)
		if err != nil {
			return nil, err
		}
		return []client.Lookup{*lookup}, nil
	}
}

// FindInheritedRejection returns refusal unless the return with id was only rejected on a predecessor network. It reads
// the file that genesis commits to, because a node's false claim of a rejection would cause a second return.
func FindInheritedRejection(a *app.App, genesis *types.Genesis, member, id string, refusal error) (*client.Lookup, error) {
	inherited, err := (&home.Home{Directory: filepath.Dir(a.GenesisPath), Genesis: genesis}).OpenInheritedIDs()
	if err != nil {
		return nil, fmt.Errorf("%w; only %s beside the genesis file can show that it was rejected there: %w", refusal, types.GenesisIDsFile, err)
	} else if inherited == nil {
		return nil, refusal
	}
	defer inherited.Close()
	indexes, err := inherited.FindUsed([]types.IDDigest{successor.NewRejectedReturnDigest(member, id)})
	if err != nil || len(indexes) == 0 {
		return nil, errors.Join(refusal, err)
	}
	lookup := new(client.Lookup)
	lookup.Status = types.StatusRejected
	return lookup, nil
}

// NewOfflineOutcomeSource adds the results of FindInheritedRejection to receipts. Without one, an inherited ID is unknown, and nodes refuse it.
func NewOfflineOutcomeSource(a *app.App, genesis *types.Genesis, receipts receiptFiles) returns.OutcomeSource {
	return func(_ context.Context, query client.LookupRequest) (lookups []client.Lookup, _ error) {
		for _, id := range query.IDs {
			var lookup *client.Lookup
			if genesis.Predecessor != nil {
				lookup, _ = FindInheritedRejection(a, genesis, query.Member, id, nil)
			}
			lookups = append(lookups, *cmp.Or(lookup, receipts.getOutcome(query.Member, id)))
		}
		return lookups, nil
	}
}

// receiptFiles are verified receipts, which replace a node when signing offline.
type receiptFiles []*types.Receipt

func readReceiptFiles(a *app.App, genesis *types.Genesis, paths []string) (receipts receiptFiles, err error) {
	verifier, err := a.StartLoadingVerifier()(genesis)
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		document, err := home.ParseFile(path, verifier.VerifyDocument)
		if err != nil {
			return nil, err
		}
		if document.Receipt == nil {
			return nil, fmt.Errorf("%s is not a receipt", path)
		}
		receipts = append(receipts, document.Receipt)
	}
	return receipts, nil
}

func (r receiptFiles) getOutcome(member, id string) *client.Lookup {
	lookup := new(client.Lookup)
	lookup.ID, lookup.Status = id, types.StatusUnknown
	for _, receipt := range r {
		if receipt.Member == member && (receipt.ID == id || receipt.GetProvenID() == id) && !lookup.Status.IsFinal() {
			lookup.Status, lookup.Receipt = receipt.Status, receipt
		}
	}
	return lookup
}
