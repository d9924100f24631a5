package main

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

// The upgrade of -previous-release, and the answers in which that release differs.

// newestVersion is the protocol version that the upgrade activates.
const newestVersion = 6

var (
	// activationHeight is the first height with newestVersion, or 0 before that.
	activationHeight atomic.Uint64
	upgradeOrder     = rand.Perm(firstColdHost)
)

func hasNewestVersion() bool { return *previousRelease == "" || activationHeight.Load() != 0 }

// recordVersion requires modelMutex, and precedes the addition of the block with header.
func recordVersion(header *types.Header) {
	if parentVersion := blocks[header.Height-1].version; header.Version < parentVersion {
		reportViolation("protocol version", nil, "height %d has version %d after %d", header.Height, header.Version, parentVersion)
	}
	if header.Version == newestVersion && activationHeight.CompareAndSwap(0, header.Height) {
		logEvent("protocol version %d from height %d", newestVersion, header.Height)
	}
}

// getNodeProgram returns the path of the program called name in the release that node uses.
func getNodeProgram(node int, name string) string {
	if instances[node].usesPreviousRelease.Load() {
		return filepath.Join(*previousRelease, name)
	}
	return filepath.Join(*release, name)
}

// isMixed reports whether instances of both releases exist.
func isMixed() bool {
	return !instances[upgradeOrder[0]].usesPreviousRelease.Load() && instances[upgradeOrder[firstColdHost-1]].usesPreviousRelease.Load()
}

// upgradeDueNodes upgrades the instances in random order over the first half of the run. Once newestVersion
// is active, the remaining ones have exited, and it upgrades them all.
func upgradeDueNodes() {
	for rank, node := range upgradeOrder {
		isDue := hasNewestVersion() || time.Since(runStartTime) > time.Duration(rank+1)**duration/2/firstColdHost
		if isDue && instances[node].usesPreviousRelease.Load() {
			logEvent("upgrade node=%d height=%d", node, tipHeight.Load())
			faultEndTime.Store(0)
			stopNode(node, syscall.SIGTERM)
			instances[node].usesPreviousRelease.Store(false)
			restartNodes(node)
		}
	}
}

// checkUpgrade fails a run with -previous-release that has not gone from an earlier version to newestVersion.
func checkUpgrade() {
	if height := activationHeight.Load(); *previousRelease != "" && height <= 1 {
		reportViolation("no upgrade", nil, "the first height with version %d is %d, expected above 1", newestVersion, height)
	}
}

// seesWait reports whether the operator of node learns of a wait for registered stake. The previous release does not
// show one that is due to a pair with a single upgraded host, so its operator also reads the upgraded nodes.
func seesWait(node int) bool {
	for other := range firstColdHost {
		isRead := other == node || (instances[node].usesPreviousRelease.Load() && !instances[other].usesPreviousRelease.Load())
		if status := instances[other].status.Load(); isRead && status != nil && status.Fencing != nil && status.Fencing.Wait != nil {
			return true
		}
	}
	return false
}

// hasThirdSecondaryID reports whether version 5 refuses t. The previous release calls it malformed.
func hasThirdSecondaryID(t *types.Transaction) bool {
	return slices.ContainsFunc(t.Transfers, func(transfer types.Transfer) bool { return len(listSecondaryIDs(&transfer)) > 2 })
}

// hasCounts reports whether actual is right in e. The settled_count of the previous release counts first outcomes
// of transfers and operations, and not the payments that have moved money.
func (b *block) hasCounts(e *exchange, actual apitypes.BlockCounts) bool {
	previous := b.counts
	previous.SettledCount = previous.TransferCount + previous.OperationCount - previous.RejectedCount - previous.DuplicateCount - previous.OpenedCount
	return actual == b.counts || (e.usesPreviousRelease && actual == previous)
}
