package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/types"
)

var (
	validatorHeader = row{"INDEX", "MEMBER", "STATUS", "DEPOSIT", "STAKE", "PARTICIPATION", "PAYOUT_HEIGHT", "ADDRESSES", "VERSION", "DIGEST_STORE"}
	observerHeader  = row{"INDEX", "MEMBER", "TRANSPORT_KEY", "ADDRESSES"}
)

func (a *app) newValidatorCommand() *cobra.Command {
	register := a.newRegisterCommand(types.OperationRegisterValidator, "register --home DIRECTORY --address HOST:PORT --deposit AMOUNT --key FILE",
		"Register a validator; it becomes active once its node has caught up")
	register.addDepositFlags("deposit")
	requireFlags(register.Command, "address")
	deposit := a.newNodeOperationCommand(types.OperationDeposit, "deposit INDEX --amount AMOUNT --key FILE", "Add to a validator's deposit")
	deposit.addDepositFlags("amount")
	withdraw := a.newNodeOperationCommand(types.OperationWithdraw, "withdraw INDEX --key FILE", "Withdraw a deposit, which is paid to account 0 after unbonding")
	withdraw.addAmountFlag("amount", "`AMOUNT` to withdraw (default the whole deposit, with which the validator leaves)")
	list := a.newCommand("list", "List every validator ever registered", func(ctx context.Context, _ []string) error {
		return runQuery(ctx, a, (*connection).ListValidators, func(list *client.ValidatorList) {
			printList(&a.printer, list.AtBlock, validatorHeader, list.Validators, buildValidatorRow)
			a.printLine("Total stake in era %d: %s", list.Era, list.TotalStake)
		})
	})
	return newGroup("validator", "List and register validators, and manage their deposits and keys",
		list, register.Command, deposit.Command, withdraw.Command, a.newUpdateCommand(), a.newReplaceVoteKeyCommand(), a.newReplaceTransportKeyCommand())
}

func (a *app) newReplaceVoteKeyCommand() *cobra.Command {
	o := a.newNodeOperationCommand(types.OperationReplaceVoteKey, "replace-vote-key INDEX --home DIRECTORY --key FILE",
		"Move a deposit to the keys of a new home, under a new index, once that node has caught up")
	o.addNodeKeyFlags()
	return o.Command
}

func (a *app) newReplaceTransportKeyCommand() *cobra.Command {
	o := a.newNodeOperationCommand(types.OperationReplaceTransportKey, "replace-transport-key INDEX --new-key FILE --key FILE",
		"Replace the key of a validator's peer connections, at once")
	path := o.Flags().String("new-key", "", "key `FILE` from 'marrow keys generate' that will be the node's transport.key")
	requireFlags(o.Command, "new-key")
	o.complete = func(*types.Genesis, string) error {
		key, err := home.ReadSigningKey(*path)
		if err != nil {
			return fmt.Errorf("--new-key: %w", err)
		}
		o.operation.TransportKey = key.PublicKey()
		return nil
	}
	return o.Command
}

func (a *app) newObserverCommand() *cobra.Command {
	register := a.newRegisterCommand(types.OperationRegisterObserver, "register --home DIRECTORY --key FILE", "Register a node that follows the ledger without a deposit")
	remove := a.newNodeOperationCommand(types.OperationRemoveObserver, "remove INDEX --key FILE", "Remove an observer")
	list := a.newCommand("list", "List the observers", func(ctx context.Context, _ []string) error {
		return runQuery(ctx, a, (*connection).ListObservers, func(list *client.ObserverList) {
			printList(&a.printer, list.AtBlock, observerHeader, list.Observers, buildObserverRow)
		})
	})
	return newGroup("observer", "List, register and remove nodes without a deposit", list, register.Command, remove.Command, a.newUpdateCommand())
}

func (a *app) newRegisterCommand(kind types.OperationKind, usage, summary string) *operationCommand {
	o := a.newOperationCommand(kind, usage, summary)
	o.addNodeKeyFlags()
	return o
}

// addNodeKeyFlags adds the home whose keys the operation registers, and its addresses.
func (o *operationCommand) addNodeKeyFlags() {
	var directory string
	o.complete = func(*types.Genesis, string) error {
		h, err := loadNodeKeys(directory, o.operation.Kind == types.OperationRegisterObserver)
		if err != nil {
			return err
		}
		if o.operation.TransportKey = h.TransportKey.PublicKey(); h.ValidatorKey != nil {
			o.operation.ValidatorKey, o.operation.ProofOfPossession = h.ValidatorKey.PublicKey(), h.ValidatorKey.ProvePossession()
		}
		return nil
	}
	addHomeFlag(o.Command, &directory)
	addAddressFlag(o.Command, &o.operation.Addresses)
}

func (a *app) newUpdateCommand() *cobra.Command {
	o := a.newNodeOperationCommand(types.OperationUpdateAddresses, "update INDEX --address HOST:PORT --key FILE", "Replace the addresses at which other nodes reach the node")
	addAddressFlag(o.Command, &o.operation.Addresses)
	requireFlags(o.Command, "address")
	return o.Command
}

func addAddressFlag(command *cobra.Command, addresses *[]string) {
	command.Flags().StringSliceVar(addresses, "address", nil, "`HOST:PORT` at which other nodes reach the peer port; a failover pair has two, separated by a comma")
}

// describeNode adds the node that the operation names: by transport key in a registration, and otherwise by index.
func describeNode(ctx context.Context, c *connection, result *itemResult) error {
	operation := result.Operation
	isNamed := func(id types.NodeID, transportKey types.PublicKey) bool {
		return transportKey == operation.TransportKey || (operation.TransportKey == types.PublicKey{} && id == operation.Node)
	}
	if operation.Kind == types.OperationRegisterObserver || operation.Node >= types.FirstObserverID {
		list, err := c.ListObservers(ctx)
		if err == nil {
			result.Observer = findElement(list.Observers, func(o client.Observer) bool { return isNamed(o.NodeID, o.TransportKey) })
		}
		return err
	}
	list, err := c.ListValidators(ctx)
	if err == nil {
		result.Validator = findElement(list.Validators, func(v client.Validator) bool { return isNamed(v.Index, v.TransportKey) })
	}
	return err
}

func buildValidatorRow(v client.Validator) row {
	var payoutHeight any = "-"
	if v.PayoutHeight > 0 {
		payoutHeight = v.PayoutHeight
	}
	participation := formatPercent(v.Participation)
	if v.Status == "active" && !v.IsVoting {
		participation += " (not voting)"
	}
	return row{v.Index, v.Member, v.Status, v.Deposit, v.Stake, participation, payoutHeight, strings.Join(v.Addresses, ","), v.SupportedVersion,
		describeDigestStore(v.Incarnation)}
}

func buildObserverRow(observer client.Observer) row {
	return row{observer.NodeID, observer.Member, observer.TransportKey, strings.Join(observer.Addresses, ",")}
}
