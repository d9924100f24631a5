package governancecmd

import (
	"strings"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/types"
)

func newArchiveNodesProposalCommand(a *app.App) *cobra.Command {
	o := newCreateProposalCommand(a, types.ProposalSetArchiveNodes, "--archive-node INDEX=DOMAIN",
		"Replace the list of the nodes that keep every block")
	proposal := &o.Operation.Proposal
	const usage = "`INDEX=DOMAIN`: a node with its failure domain, or several separated by commas (repeatable)"
	o.Flags().Func("archive-node", usage, func(text string) error {
		for value := range strings.SplitSeq(text, ",") {
			node, err := app.ParseArchiveNode(value, app.ParseNodeID)
			if err != nil {
				return err
			}
			proposal.ArchiveNodes = append(proposal.ArchiveNodes, node)
		}
		return nil
	})
	app.RequireFlags(o.Command, "archive-node")
	o.Complete = func(*types.Genesis, string) error {
		if err := types.ValidateArchiveNodes(proposal.ArchiveNodes); err != nil {
			return app.NewUsageError("--archive-node: %w", err)
		}
		return nil
	}
	return o.Command
}
