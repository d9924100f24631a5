package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

func (a *app) newListArchiveNodesCommand() *cobra.Command {
	readList := func(c *connection, _ context.Context) (*apitypes.ArchiveNodeList, error) {
		if c.status.ArchiveNodes == nil {
			return nil, errors.New("the network has no archive nodes before protocol version 5")
		}
		return c.status.ArchiveNodes, nil
	}
	const summary = "List the nodes that keep every block, and what each has attested"
	return a.newCommand("nodes", summary, func(ctx context.Context, _ []string) error {
		return runQuery(ctx, a, readList, func(list *apitypes.ArchiveNodeList) {
			a.printTable(listArchiveNodeRows(list.Nodes)...)
			a.printLine("At least %d stores attest the blocks through height %d, so other nodes may delete those.",
				list.RequiredStoreCount, list.AttestedHeight)
			if len(list.NextNodes) > 0 {
				a.printLine("\nThis list takes effect once a majority of it has attested all pruned blocks:")
				a.printTable(listArchiveNodeRows(list.NextNodes)...)
			}
			a.printArchiveNodeProblems(list)
		})
	})
}

func listArchiveNodeRows(nodes []apitypes.ArchiveNode) []row {
	rows := []row{{"NODE", "MEMBER", "FAILURE_DOMAIN", "STATE", "HEIGHTS", "STORE"}}
	for _, node := range nodes {
		heights, store := "-", "-"
		if node.FirstHeight > 0 && node.FirstHeight <= node.LastHeight {
			heights, store = fmt.Sprintf("%d to %d", node.FirstHeight, node.LastHeight), node.Store.String()
		}
		rows = append(rows, row{node.Node, node.Member, cmp.Or(node.FailureDomain, "-"), node.State, heights, store})
	}
	return rows
}

func (a *app) printArchiveNodeProblems(list *apitypes.ArchiveNodeList) {
	for _, node := range list.Nodes {
		if node.SampleError != "" {
			a.printLine("Archive node %d of %s does not serve what it attests: %s",
				node.Node, node.Member, node.SampleError)
		}
	}
	if list.DominantDomain != "" {
		a.printLine("Half or more of the archive nodes are in the failure domain %q.", list.DominantDomain)
	}
}

// printArchiveNodeStatus is the part of 'marrow status'.
func (a *app) printArchiveNodeStatus(list *apitypes.ArchiveNodeList) {
	if list.IsOwnNodeListed {
		a.printLine("This is an archive node. %s", archiveDiskNote)
	}
	for _, node := range list.Nodes {
		if node.State != apitypes.ArchiveNodeCurrent {
			a.printLine("Archive node %d of %s is %s; see 'marrow archive nodes'.", node.Node, node.Member, node.State)
		}
	}
	a.printArchiveNodeProblems(list)
}

func (a *app) newArchiveNodesProposalCommand() *cobra.Command {
	o := a.newCreateProposalCommand(types.ProposalSetArchiveNodes, "--archive-node INDEX=DOMAIN",
		"Replace the list of the nodes that keep every block")
	proposal := &o.operation.Proposal
	const usage = "`INDEX=DOMAIN`: a node with its failure domain, or several separated by commas (repeatable)"
	o.Flags().Func("archive-node", usage, func(text string) error {
		for value := range strings.SplitSeq(text, ",") {
			node, err := parseArchiveNode(value, parseNodeID)
			if err != nil {
				return err
			}
			proposal.ArchiveNodes = append(proposal.ArchiveNodes, node)
		}
		return nil
	})
	requireFlags(o.Command, "archive-node")
	o.complete = func(*types.Genesis, string) error {
		if err := types.ValidateArchiveNodes(proposal.ArchiveNodes); err != nil {
			return newUsageError("--archive-node: %w", err)
		}
		return nil
	}
	return o.Command
}
