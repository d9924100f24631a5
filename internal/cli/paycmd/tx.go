package paycmd

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/internal/payment"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

func NewTxCommand(a *app.App) *cobra.Command {
	return app.NewGroup("tx", "Sign a transaction offline, and submit it from another machine", NewSignCommand(a), submit.NewApproveCommand(a), NewSubmitCommand(a))
}

func NewSignCommand(a *app.App) *cobra.Command {
	var transfer transferFlags
	var offline submit.OfflineSigning
	var payments paymentFile
	var isAtomic bool
	var readersPath string
	s := new(submit.Submission)
	var terms termsFlags
	build := func(genesis *types.Genesis, member *client.Member, id string) (*types.Transaction, error) {
		if payments.path == "" {
			return transfer.buildTransaction(genesis, member, id)
		}
		payments.sourceAccount = transfer.from
		file, err := payments.readPayments(genesis, member.Name)
		if err == nil {
			s.Prechecks.LegacyPayments, err = run.PrepareOffline(file, payments.confirmedIDs, offline.GetKnownVersion(genesis))
			s.Prechecks.RelatedIDs = file.RelatedIDs
			s.Prechecks.IsMessage, s.Prechecks.UndatedCreationTimes = file.Message != nil, file.UndatedCreationTimes
		}
		if err == nil && file.Message != nil {
			err = encryptOffline(genesis, file, readersPath)
		}
		if err != nil {
			return nil, err
		}
		if genesis.ProtocolVersion().Rules().HasItemKinds && genesis.Version5Time.IsZero() {
			s.Prechecks.LegacyPayments = nil
		}
		return &types.Transaction{Transfers: file.Transfers, IsAtomic: isAtomic}, nil
	}
	s.Build = func(genesis *types.Genesis, member *client.Member, id string) (*types.Transaction, error) {
		transaction, err := build(genesis, member, id)
		if err != nil {
			return nil, err
		}
		terms.setTerms(transaction.Transfers, types.NewDeadline(offline.GetTime().Add(terms.duration)))
		return transaction, terms.validateFlags()
	}
	command := a.NewCommand("sign --key FILE --genesis FILE {--to ACCOUNT --amount AMOUNT | --file FILE.csv}", "Print a signed transaction without contacting a node",
		func(context.Context, []string) error { return submit.SignOffline(a, s, offline) })
	transfer.addFlags(command)
	terms.addFlags(command)
	s.AddSigningFlags(command)
	offline.AddFlags(command, "member")
	fileFlags := payments.addFlags(command)
	command.Flags().StringVar(&payments.path, "file", "", "payment `FILE` with up to 1,024 rows")
	command.Flags().BoolVar(&isAtomic, "atomic", false, "settle all rows of --file or none")
	command.Flags().StringVar(&readersPath, "readers", "",
		"`FILE` from 'marrow member readers', to encrypt a message's details (default the keys in the genesis)")
	fileFlags.VisitAll(func(flag *pflag.Flag) { command.MarkFlagsMutuallyExclusive("to", flag.Name) })
	command.MarkFlagsOneRequired("to", "file")
	command.MarkFlagsRequiredTogether("to", "amount")
	for _, name := range []string{"to", "id", "memo"} {
		command.MarkFlagsMutuallyExclusive("file", name)
	}
	return command
}

func encryptOffline(genesis *types.Genesis, file *payment.File, readersPath string) error {
	readers, err := submit.LoadReaders(genesis, readersPath)
	if err != nil {
		return err
	}
	if err := readers.EncryptDetails(file, file.ListIndexes()); err != nil {
		return fmt.Errorf("%w: %s", err, run.ReadersRemedy)
	}
	return nil
}
