package nodecmd

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/node/home"
)

// A node looks for a confirmation twice per slot.
const (
	confirmationTimeoutSlots = 2
	confirmationTimeoutBase  = 3 * time.Second
)

const confirmIntactHelp = `Make a running validator count as registered.

A validator that cannot show that it continues its registered incarnation is a candidate: at a
launch, after a restore, on another host, or after a reboot without a persistent digest store.
Finality waits if too little stake is registered. 'marrow status' then names the validators that
can end the wait. Start the absent ones if you can, because they may have later blocks. A failover
pair counts as absent until both hosts run, or until one is confirmed.

Confirm only if both of these hold:
  - This disk has everything that the key has signed. It was not restored, erased or rolled
    back since, and the key has not run elsewhere since.
  - No other host of the key can resume. One that is only unreachable can.
A false confirmation can fork the ledger, and cost the deposit.

A node that knows of a rollback refuses. Pass --despite-rollback only if every validator was
restored, and the members agree to abandon all blocks above the height in 'marrow status'.

The node first deletes the key's earlier incarnations from the digest stores that this home has
used, because a restored snapshot could resume one. If it cannot reach such a store, it refuses,
and prints the store's ID. Erase that store, and pass the ID to --erased-store:
  - tmpfs: reboot or power off that machine.
  - A directory or a database: delete its contents, or destroy it. One that is only down can
    return. If other validators share it, configure it again instead, and repair it.
  - "unknown": the home has no list of its stores. Erase any that it has used before.

CODE is the confirmation code in 'marrow status'. It is valid for the running process only.`

func NewConfirmIntactCommand(a *app.App) *cobra.Command {
	var directory string
	var acceptsRollback bool
	var erasedStores []string
	command := &cobra.Command{
		Use:   "confirm-intact CODE --home DIRECTORY",
		Short: "Launch a network, or end its wait for registered stake",
		Long:  confirmIntactHelp,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			h, err := home.Load(directory)
			if err != nil {
				return app.ExplainMissingHome(err)
			}
			timeout := confirmationTimeoutBase + confirmationTimeoutSlots*h.Genesis.SlotDuration()
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			if err := h.ConfirmIntactDisk(ctx, arguments[0], acceptsRollback, erasedStores...); err != nil {
				return err
			}
			return a.PrintResult(map[string]bool{"confirmed": true}, func() {
				a.PrintLine("The node has accepted the confirmation.")
			})
		},
	}
	app.AddHomeFlag(command, &directory)
	command.Flags().BoolVar(&acceptsRollback, "despite-rollback", false,
		"confirm a disk that is known to be restored, which abandons all later blocks")
	command.Flags().StringSliceVar(&erasedStores, "erased-store", nil,
		"state that the digest stores with these `IDS`, which the node cannot reach, are erased")
	return command
}
