package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

func getInstanceIndex(id types.NodeID) int {
	if id == observerID {
		return observerInstance
	}
	return int(id % genesisValidatorCount)
}

// getArchiveNodes returns the ledger's list, or nil if node 0 does not report one.
func getArchiveNodes() *apitypes.ArchiveNodeList {
	if status := getStatus(0); status != nil {
		return status.ArchiveNodes
	}
	return nil
}

// canLoseHistory applies the runbook's rule: a majority of the archive nodes must be complete without node.
func canLoseHistory(node int) bool {
	list := getArchiveNodes()
	if list == nil {
		return false
	}
	completeCount := 0
	for _, listed := range list.Nodes {
		if index := getInstanceIndex(listed.Node); index != node && listed.State != "incomplete" {
			if status := instances[index].status.Load(); status != nil && status.IsHistoryComplete {
				completeCount++
			}
		}
	}
	return 2*completeCount > len(list.Nodes)
}

// stopArchiveNodes stops up to three archive nodes, and meanwhile hides one archive directory.
func stopArchiveNodes(node int, hold time.Duration) {
	list := getArchiveNodes()
	if list == nil {
		return
	}
	var stopped []int
	for _, index := range rand.Perm(len(list.Nodes))[:1+rand.IntN(3)] {
		stopped = append(stopped, getInstanceIndex(list.Nodes[index].Node))
	}
	logEvent("  stopping %v", stopped)
	for _, index := range stopped {
		stopNode(index, syscall.SIGKILL)
	}
	archive := getArchiveDirectory(node % max(1, *archiveCount))
	must(0, os.Rename(archive, archive+".offline"))
	time.Sleep(hold)
	must(0, os.Rename(archive+".offline", archive))
	restartNodes(stopped...)
}

// damageArchive corrupts or deletes objects in the archive directory of a running node.
func damageArchive(node int, _ time.Duration) { damageFiles(getArchiveDirectory(node), 1+rand.IntN(8)) }

// proposeArchiveNodes proposes a random list of three to five nodes, which can have the observer.
func proposeArchiveNodes(int, time.Duration) {
	proposal := types.Proposal{Kind: "set-archive-nodes"}
	eligible := []int{0, 1, 2, 3, 4, 5, observerInstance}
	for _, index := range rand.Perm(len(eligible))[:3+rand.IntN(3)] {
		listed := types.ArchiveNode{Node: getNodeID(eligible[index]), FailureDomain: fmt.Sprint("site-", index)}
		proposal.ArchiveNodes = append(proposal.ArchiveNodes, listed)
	}
	slices.SortFunc(proposal.ArchiveNodes, func(a, b types.ArchiveNode) int { return int(a.Node) - int(b.Node) })
	logEvent("  proposing %v", proposal.ArchiveNodes)
	runProposal(proposal)
}
