package paycmd

import (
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
	"marlowe.example/marrow/types"
)

// outcomeSource has verified outcomes: it is a node, or receiptFiles.
type outcomeSource func(member, id string) (*client.Lookup, error)

func NewReturnCommand(a *app.App) *cobra.Command {
	var payer, id string
	var proofPaths []string
	var transfer types.Transfer
	s := new(submit.Submission)
	s.DeriveID = func(ctx context.Context, c *app.Connection, payee string) (_ string, err error) {
		getOutcome := func(member, id string) (*client.Lookup, error) {
			lookup, err := c.GetOutcome(ctx, member, id)
			if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && problem.IsInherited {
				return FindInheritedRejection(a, c.Config.Genesis, member, id, err)
			}
			return lookup, err
		}
		transfer, err = buildReturn(getOutcome, c.Config.Genesis, payer, id, payee)
		return transfer.ID, err
	}
	s.FindIDOwner = func(ctx context.Context, c *app.Connection) (string, error) {
		lookup, err := c.GetOutcome(ctx, payer, id)
		if err != nil || lookup.Receipt == nil {
			return "", err
		}
		return lookup.Receipt.To.Member, nil
	}
	s.Build = func(genesis *types.Genesis, payee *client.Member, _ string) (*types.Transaction, error) {
		if len(proofPaths) > 0 {
			receipts, err := readReceiptFiles(a, genesis, proofPaths)
			if err == nil {
				transfer, err = buildReturn(NewOfflineOutcomeSource(a, genesis, receipts), genesis, payer, id, payee.Name)
			}
			if err != nil {
				return nil, fmt.Errorf("--proof: %w", err)
			}
		}
		return &types.Transaction{Transfers: []types.Transfer{transfer}}, nil
	}
	var signOrSubmit func(context.Context) error
	const summary = "Pay back the payment that MEMBER made to you under ID, at most once"
	command := a.NewCommand("return MEMBER ID --key FILE", summary, func(ctx context.Context, arguments []string) error {
		payer, id = arguments[0], arguments[1]
		if err := errors.Join(types.ValidateMemberName(payer), types.ValidateID(id)); err != nil {
			return app.WithExitCode(app.ExitUsage, err)
		}
		return signOrSubmit(ctx)
	})
	submit.AddKeyFlag(command, &s.KeyPath)
	signOrSubmit = submit.AddSignOnlyFlags(a, command, s, "member")
	command.Flags().StringArrayVar(&proofPaths, "proof", nil,
		"when signing offline, the receipt `FILE` of the payment, and of each rejected return of it (repeatable)")
	command.MarkFlagsRequiredTogether("sign-only", "proof")
	return command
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
func NewOfflineOutcomeSource(a *app.App, genesis *types.Genesis, receipts receiptFiles) outcomeSource {
	return func(member, id string) (*client.Lookup, error) {
		if genesis.Predecessor != nil {
			if lookup, _ := FindInheritedRejection(a, genesis, member, id, nil); lookup != nil {
				return lookup, nil
			}
		}
		return receipts.getOutcome(member, id)
	}
}

// buildReturn returns the first attempt without a verified rejection.
// Concurrent commands thus sign the same ID, of which one settles.
func buildReturn(getOutcome outcomeSource, genesis *types.Genesis, payer, id, payee string) (types.Transfer, error) {
	receipt, err := findReceivedPayment(getOutcome, payer, id, payee)
	if err != nil {
		return types.Transfer{}, err
	}
	original, err := receipt.ParseTransfer(genesis.Decimals)
	if err != nil {
		return types.Transfer{}, err
	}
	for attemptNumber := 1; ; attemptNumber++ {
		attempt := types.NewReturn(original, attemptNumber)
		if lookup, err := getOutcome(payee, attempt.ID); err != nil || lookup.Status != types.StatusRejected {
			return attempt, err
		}
	}
}

// findReceivedPayment returns the receipt of the transfer that payer has settled to payee under id.
func findReceivedPayment(getOutcome outcomeSource, payer, id, payee string) (*types.Receipt, error) {
	switch lookup, err := getOutcome(payer, id); {
	case err != nil:
		return nil, err
	case lookup.Status != types.StatusSettled:
		err = fmt.Errorf("ID %q of the paying member %q is %s, and only a settled payment can be returned", id, payer, lookup.Status)
		if lookup.Receipt == nil {
			err = submit.UnprovenStatusError{Cause: err}
		}
		return nil, err
	case lookup.Receipt.Operation != nil:
		return nil, fmt.Errorf("ID %q of member %q is an operation, and only a payment can be returned", id, payer)
	case lookup.Receipt.To.Member != payee:
		return nil, fmt.Errorf("only the payee can return a payment: it went to %v, but --key signs for member %q",
			lookup.Receipt.To, payee)
	default:
		return lookup.Receipt, nil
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

func (r receiptFiles) getOutcome(member, id string) (*client.Lookup, error) {
	lookup := new(client.Lookup)
	lookup.Status = types.StatusUnknown
	for _, receipt := range r {
		if receipt.Member == member && (receipt.ID == id || receipt.GetProvenID() == id) {
			lookup.Status, lookup.Receipt = receipt.Status, receipt
		}
	}
	return lookup, nil
}
