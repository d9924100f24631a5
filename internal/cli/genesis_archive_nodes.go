package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"marlowe.example/marrow/types"
)

// archiveDiskNote gives the growth that docs/archives.md states.
const archiveDiskNote = "An archive node keeps every block: about 50 GB per day at 4,000 transfers/s, " +
	"on its disk or in an object store."

// parseArchiveNode parses the value of a flag, NODE=DOMAIN, with findNode.
func parseArchiveNode(text string, findNode func(name string) (types.NodeID, error)) (types.ArchiveNode, error) {
	name, domain, hasDomain := strings.Cut(text, "=")
	if !hasDomain {
		return types.ArchiveNode{}, fmt.Errorf("%.80q has no failure domain, as in %s=frankfurt", text, name)
	}
	node, err := findNode(name)
	return types.ArchiveNode{Node: node, FailureDomain: domain}, cmp.Or(err, types.ValidateFailureDomain(domain))
}

// setArchiveNodes applies the values of --archive-node, which name the members of validators.
func setArchiveNodes(genesis *types.Genesis, values []string) error {
	for _, value := range values {
		node, err := parseArchiveNode(value, func(member string) (types.NodeID, error) {
			hasMember := func(v types.GenesisValidator) bool { return v.Member == member }
			index := slices.IndexFunc(genesis.Validators, hasMember)
			if index < 0 {
				return 0, fmt.Errorf("no entry has a validator of member %.64q", member)
			}
			return types.NodeID(index), nil
		})
		if err != nil {
			return newUsageError("--archive-node: %w", err)
		}
		genesis.ArchiveNodes = append(genesis.ArchiveNodes, node)
	}
	if err := genesis.Validate(); err != nil {
		return newUsageError("--archive-node: %w", err)
	}
	return nil
}

func (a *app) printGenesisArchiveNodes(genesis *types.Genesis) {
	if !genesis.ProtocolVersion().Rules().HasArchiveNodes {
		return
	}
	rows := []row{{}, {"ARCHIVE_NODE", "MEMBER", "FAILURE_DOMAIN"}}
	for _, node := range genesis.ListArchiveNodes() {
		domain := cmp.Or(node.FailureDomain, "not named (default list)")
		rows = append(rows, row{node.Node, genesis.FindNodeMember(node.Node), domain})
	}
	a.printTable(rows...)
	a.printLine(archiveDiskNote)
}
