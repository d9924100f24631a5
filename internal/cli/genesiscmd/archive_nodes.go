package genesiscmd

import (
	"cmp"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/view"
	"marlowe.example/marrow/types"
)

// setArchiveNodes applies the values of --archive-node, which name the members of validators.
func setArchiveNodes(genesis *types.Genesis, values []string) error {
	for _, value := range values {
		node, err := app.ParseArchiveNode(value, func(member string) (types.NodeID, error) {
			hasMember := func(v types.GenesisValidator) bool { return v.Member == member }
			index := slices.IndexFunc(genesis.Validators, hasMember)
			if index < 0 {
				return 0, fmt.Errorf("no entry has a validator of member %.64q", member)
			}
			return types.NodeID(index), nil
		})
		if err != nil {
			return app.NewUsageError("--archive-node: %w", err)
		}
		genesis.ArchiveNodes = append(genesis.ArchiveNodes, node)
	}
	if err := genesis.Validate(); err != nil {
		return app.NewUsageError("--archive-node: %w", err)
	}
	return nil
}

func printGenesisArchiveNodes(a *app.App, genesis *types.Genesis) {
	if !genesis.ProtocolVersion().Rules().HasArchiveNodes {
		return
	}
	rows := []app.Row{{}, {"ARCHIVE_NODE", "MEMBER", "FAILURE_DOMAIN"}}
	for _, node := range genesis.ListArchiveNodes() {
		domain := cmp.Or(node.FailureDomain, "not named (default list)")
		rows = append(rows, app.Row{node.Node, genesis.FindNodeMember(node.Node), domain})
	}
	a.PrintTable(rows...)
	a.PrintLine(view.ArchiveDiskNote)
}
