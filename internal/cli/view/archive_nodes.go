package view

import (
	"cmp"
	"fmt"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/cli/app"
)

func ListArchiveNodeRows(nodes []apitypes.ArchiveNode) []app.Row {
	rows := []app.Row{{"NODE", "MEMBER", "FAILURE_DOMAIN", "STATE", "HEIGHTS", "STORE"}}
	for _, node := range nodes {
		heights, store := "-", "-"
		if node.FirstHeight > 0 && node.FirstHeight <= node.LastHeight {
			heights, store = fmt.Sprintf("%d to %d", node.FirstHeight, node.LastHeight), node.Store.String()
		}
		rows = append(rows, app.Row{node.Node, node.Member, cmp.Or(node.FailureDomain, "-"), node.State, heights, store})
	}
	return rows
}

func PrintArchiveNodeProblems(a *app.App, list *apitypes.ArchiveNodeList) {
	for _, node := range list.Nodes {
		if node.SampleError != "" {
			a.PrintLine("Archive node %d of %s does not serve what it attests: %s",
				node.Node, node.Member, node.SampleError)
		}
	}
	if list.DominantDomain != "" {
		a.PrintLine("Half or more of the archive nodes are in the failure domain %q.", list.DominantDomain)
	}
}

// PrintArchiveNodeStatus is the part of 'marrow status'.
func PrintArchiveNodeStatus(a *app.App, list *apitypes.ArchiveNodeList) {
	if list.IsOwnNodeListed {
		a.PrintLine("This is an archive node. %s", ArchiveDiskNote)
	}
	for _, node := range list.Nodes {
		if node.State != apitypes.ArchiveNodeCurrent {
			a.PrintLine("Archive node %d of %s is %s; see 'marrow archive nodes'.", node.Node, node.Member, node.State)
		}
	}
	PrintArchiveNodeProblems(a, list)
}

// ArchiveDiskNote gives the growth that docs/archives.md states.
const ArchiveDiskNote = "An archive node keeps every block: about 50 GB per day at 4,000 transfers/s, or 250 GB with payment details, " +
	"on its disk or in an object store."
