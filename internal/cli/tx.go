package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payment"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

func (a *app) newTxCommand() *cobra.Command {
	return newGroup("tx", "Sign a transaction offline, and submit it from another machine", a.newSignCommand(), a.newApproveCommand(), a.newSubmitCommand())
}

func (a *app) newSignCommand() *cobra.Command {
	var transfer transferFlags
	var offline offlineSigning
	var payments paymentFile
	var isAtomic bool
	var readersPath string
	s := new(submission)
	s.build = func(genesis *types.Genesis, member *client.Member, id string) (*types.Transaction, error) {
		if payments.path == "" {
			return transfer.buildTransaction(genesis, member, id)
		}
		payments.sourceAccount = transfer.from
		file, err := payments.readPayments(genesis, member.Name)
		if err == nil {
			s.legacyPayments, err = run.PrepareOffline(file, payments.confirmedIDs)
		}
		if err == nil && file.Message != nil {
			err = encryptOffline(genesis, file, readersPath)
		}
		if err != nil {
			return nil, err
		}
		if genesis.ProtocolVersion().Rules().HasItemKinds && genesis.Version5Time.IsZero() {
			s.legacyPayments = nil
		}
		return &types.Transaction{Transfers: file.Transfers, IsAtomic: isAtomic}, nil
	}
	command := a.newCommand("sign --key FILE --genesis FILE {--to ACCOUNT --amount AMOUNT | --file FILE.csv}", "Print a signed transaction without contacting a node",
		func(context.Context, []string) error { return a.signOffline(s, offline) })
	transfer.addFlags(command)
	s.addSigningFlags(command)
	offline.addFlags(command, "member")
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
	readers, err := loadReaders(genesis, readersPath)
	if err != nil {
		return err
	}
	if err := readers.EncryptDetails(file, file.ListIndexes()); err != nil {
		return fmt.Errorf("%w: %s", err, run.ReadersRemedy)
	}
	return nil
}
