package governancecmd

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/internal/cli/view"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/types"
)

func NewValidatorCommand(a *app.App) *cobra.Command {
	register := newRegisterCommand(a, types.OperationRegisterValidator, "register --home DIRECTORY --address HOST:PORT --deposit AMOUNT --key FILE",
		"Register a validator; it becomes active once its node has caught up")
	register.AddDepositFlags("deposit")
	app.RequireFlags(register.Command, "address")
	deposit := submit.NewNodeOperationCommand(a, types.OperationDeposit, "deposit INDEX --amount AMOUNT --key FILE", "Add to a validator's deposit")
	deposit.AddDepositFlags("amount")
	withdraw := submit.NewNodeOperationCommand(a, types.OperationWithdraw, "withdraw INDEX --key FILE", "Withdraw a deposit, which is paid to account 0 after unbonding")
	withdraw.AddAmountFlag("amount", "`AMOUNT` to withdraw (default the whole deposit, with which the validator leaves)")
	list := a.NewCommand("list", "List every validator ever registered", func(ctx context.Context, _ []string) error {
		return app.RunQuery(ctx, a, (*app.Connection).ListValidators, func(list *client.ValidatorList) {
			app.PrintList(&a.Printer, list.AtBlock, view.ValidatorHeader, list.Validators, view.BuildValidatorRow)
			a.PrintLine("Total stake in era %d: %s", list.Era, list.TotalStake)
		})
	})
	return app.NewGroup("validator", "List and register validators, and manage their deposits and keys",
		list, register.Command, deposit.Command, withdraw.Command, newUpdateCommand(a), newReplaceVoteKeyCommand(a), newReplaceTransportKeyCommand(a))
}

func newReplaceVoteKeyCommand(a *app.App) *cobra.Command {
	o := submit.NewNodeOperationCommand(a, types.OperationReplaceVoteKey, "replace-vote-key INDEX --home DIRECTORY --key FILE",
		"Move a deposit to the keys of a new home, under a new index, once that node has caught up")
	addNodeKeyFlags(o)
	return o.Command
}

func newReplaceTransportKeyCommand(a *app.App) *cobra.Command {
	o := submit.NewNodeOperationCommand(a, types.OperationReplaceTransportKey, "replace-transport-key INDEX --new-key FILE --key FILE",
		"Replace the key of a validator's peer connections, at once")
	path := o.Flags().String("new-key", "", "key `FILE` from 'marrow keys generate' that will be the node's transport.key")
	app.RequireFlags(o.Command, "new-key")
	o.Complete = func(*types.Genesis, string) error {
		key, err := home.ReadSigningKey(*path)
		if err != nil {
			return fmt.Errorf("--new-key: %w", err)
		}
		o.Operation.TransportKey = key.PublicKey()
		return nil
	}
	return o.Command
}

func NewObserverCommand(a *app.App) *cobra.Command {
	register := newRegisterCommand(a, types.OperationRegisterObserver, "register --home DIRECTORY --key FILE", "Register a node that follows the ledger without a deposit")
	remove := submit.NewNodeOperationCommand(a, types.OperationRemoveObserver, "remove INDEX --key FILE", "Remove an observer")
	list := a.NewCommand("list", "List the observers", func(ctx context.Context, _ []string) error {
		return app.RunQuery(ctx, a, (*app.Connection).ListObservers, func(list *client.ObserverList) {
			app.PrintList(&a.Printer, list.AtBlock, view.ObserverHeader, list.Observers, view.BuildObserverRow)
		})
	})
	return app.NewGroup("observer", "List, register and remove nodes without a deposit", list, register.Command, remove.Command, newUpdateCommand(a))
}

func newRegisterCommand(a *app.App, kind types.OperationKind, usage, summary string) *submit.OperationCommand {
	o := submit.NewOperationCommand(a, kind, usage, summary)
	addNodeKeyFlags(o)
	return o
}

// addNodeKeyFlags adds the home whose keys the operation registers, and its addresses.
func addNodeKeyFlags(o *submit.OperationCommand) {
	var source app.NodeKeyFlags
	o.Complete = func(*types.Genesis, string) error {
		keys, err := source.ReadKeys(o.Operation.Kind == types.OperationRegisterObserver)
		if err != nil {
			return err
		}
		o.Operation.TransportKey = keys.TransportKey
		o.Operation.ValidatorKey, o.Operation.ProofOfPossession = keys.ValidatorKey, keys.ProofOfPossession
		return nil
	}
	source.AddFlags(o.Command)
	o.MarkFlagsOneRequired("home", "node-keys")
	app.AddAddressFlag(o.Command, &o.Operation.Addresses)
}

func newUpdateCommand(a *app.App) *cobra.Command {
	o := submit.NewNodeOperationCommand(a, types.OperationUpdateAddresses, "update INDEX --address HOST:PORT --key FILE", "Replace the addresses at which other nodes reach the node")
	app.AddAddressFlag(o.Command, &o.Operation.Addresses)
	app.RequireFlags(o.Command, "address")
	return o.Command
}
