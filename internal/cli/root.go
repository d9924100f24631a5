// Package cli assembles the marrow command from its subpackages, and tests the commands together.
package cli

import (
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/gatewaycmd"
	"marlowe.example/marrow/internal/cli/genesiscmd"
	"marlowe.example/marrow/internal/cli/governancecmd"
	"marlowe.example/marrow/internal/cli/keycmd"
	"marlowe.example/marrow/internal/cli/nodecmd"
	"marlowe.example/marrow/internal/cli/paycmd"
	"marlowe.example/marrow/internal/cli/proofcmd"
	"marlowe.example/marrow/internal/cli/querycmd"
)

// NewRootCommand returns the marrow command.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "marrow", Short: "A settlement ledger with receipts that prove finality", Version: process.ReadVersion()}
	a := &app.App{Printer: app.Printer{Stdout: os.Stdout, Stderr: os.Stderr, IsTerminal: term.IsTerminal(int(os.Stdout.Fd()))}}
	a.AddCommonFlags(root.PersistentFlags())
	root.PersistentPreRun = func(*cobra.Command, []string) { a.ApplyHome(root.PersistentFlags()) }
	addSection := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, command := range commands {
			command.GroupID = title
		}
		root.AddCommand(commands...)
	}
	addSection("Nodes", nodecmd.NewDevnetCommand(a), nodecmd.NewNodeCommand(), querycmd.NewStatusCommand(a), keycmd.NewKeysCommand(a), nodecmd.NewInitCommand(a),
		genesiscmd.NewGenesisCommand(a), nodecmd.NewArchiveCommand(a), nodecmd.NewBackupCommand(a), nodecmd.NewRestoreCommand(a),
		nodecmd.NewConfirmIntactCommand(a))
	addSection("Payments", paycmd.NewTransferCommand(a), querycmd.NewReceiptCommand(a), querycmd.NewBalanceCommand(a), paycmd.NewPayCommand(a), paycmd.NewReturnCommand(a),
		querycmd.NewStatementCommand(a), querycmd.NewWatchCommand(a), paycmd.NewTxCommand(a), gatewaycmd.NewGatewayCommand(a),
		paycmd.NewAcceptCommand(a), paycmd.NewRejectCommand(a), paycmd.NewCancelCommand(a), querycmd.NewHoldsCommand(a), querycmd.NewQueueCommand(a))
	addSection("Membership", governancecmd.NewMemberCommand(a), governancecmd.NewAccountCommand(a), governancecmd.NewValidatorCommand(a), governancecmd.NewObserverCommand(a))
	addSection("Governance", governancecmd.NewProposalCommand(a), governancecmd.NewProtocolCommand(a))
	addSection("Proofs", proofcmd.NewVerifyCommand(a), proofcmd.NewCheckpointCommand(a), querycmd.NewBlockCommand(a), proofcmd.NewEvidenceCommand(a), nodecmd.NewAuditCommand(a))
	root.AddCommand(querycmd.NewVersionCommand(a))
	return root
}
