package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/node/home"
)

// A node looks for a confirmation twice per slot.
const (
	confirmationTimeoutSlots = 2
	confirmationTimeoutBase  = 3 * time.Second
)

const confirmIntactHelp = `Tell a running validator that its disk has everything that its key has signed.

After a launch, a power loss or many restores, recovery waits for all validators, because any
of them may hold the only copy of a finalized block. Start the missing ones if you can. If one
cannot return, finality resumes once more than a third of the stake has current state, which
this command gives to one validator.

Confirm only if, since the key's last signature, the disk was not restored, erased, replaced
or rolled back, and the key has not run on another machine. A false confirmation can lose
finalized transfers and the deposit.

CODE is the confirmation code in 'marrow status'. It is valid for the running process only.`

const confirmLatestHelp = `Tell a running validator that the network has finalized no block above its height.

If the data of all validators was restored or copied, or their last block is over 10 minutes
old after reboots, they may be backups of a network that has continued with other validators.
The same holds for a launch from copied homes, over 10 minutes after the genesis time.
They then wait for this command on any one of them.

First ask the cooperative and the members whether a validator has joined, and whether anyone
has a block or a receipt above the height in 'marrow status'. If so, do not confirm: start the
node with a current checkpoint. A false confirmation forks the ledger, and can cost the
deposits of all these validators.

CODE is the latest-block code in 'marrow status'. It is valid for the running process only.`

func (a *app) newConfirmIntactCommand() *cobra.Command {
	return a.newConfirmationCommand("confirm-intact", "Let a recovery end without a validator that cannot return", confirmIntactHelp, (*home.Home).ConfirmIntactDisk)
}

func (a *app) newConfirmLatestCommand() *cobra.Command {
	return a.newConfirmationCommand("confirm-latest", "Let a network resume after a long outage or a restore of all validators", confirmLatestHelp, (*home.Home).ConfirmLatestBlock)
}

func (a *app) newConfirmationCommand(name, summary, help string, confirm func(*home.Home, context.Context, string) error) *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   name + " CODE --home DIRECTORY",
		Short: summary,
		Long:  help,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			h, err := home.Load(directory)
			if err != nil {
				return explainMissingHome(err)
			}
			ctx, cancel := context.WithTimeout(command.Context(), confirmationTimeoutBase+confirmationTimeoutSlots*h.Genesis.SlotDuration())
			defer cancel()
			if err := confirm(h, ctx, arguments[0]); err != nil {
				return err
			}
			return a.printResult(map[string]bool{"confirmed": true}, func() { a.printLine("The node has accepted the confirmation.") })
		},
	}
	addHomeFlag(command, &directory)
	return command
}
