package history

import (
	"slices"
)

// A disk is full once less than its reserve is free: 1/reserveDivisor of it, up to maxReserveBytes.
const (
	reserveDivisor  = 20
	maxReserveBytes = 64 << 30
)

// pruningLimits are the last heights that may be pruned, each at the end of a group, or 0.
type pruningLimits struct {
	// deleteHeight applies to blocks of which the node keeps no copy.
	deleteHeight uint64
	// moveHeight applies to blocks that the node has read back from its own archive.
	moveHeight uint64
	// skipHeight applies to blocks that the store never had. Backfill then omits their bodies.
	skipHeight uint64
}

// hasFreeSpace reports whether reserveCount reserves are free. It does if the file system cannot tell.
func (x *environment) hasFreeSpace(reserveCount uint64) bool {
	usage, err := x.fs.GetDiskUsage(x.directory)
	return err != nil || usage.AvailBytes >= reserveCount*min(usage.TotalBytes/reserveDivisor, maxReserveBytes)
}

// computePruningLimits also starts and ends the withdrawal of a group.
func (x *Index) computePruningLimits() (limits pruningLimits) {
	if x.remote.readBack.mayBeMisidentified() {
		return limits
	}
	role, firstHeight := x.getRole(), x.source.PrunedHeight()+1
	expiredHeight, hasArchive := x.source.ComputePrunableHeight(x.options.Retention), x.options.Archive != nil
	var attestedHeight uint64
	isWithdrawing := false
	if role.HasArchiveNodes {
		attestedHeight = min(expiredHeight, x.getLastGroupEnd(x.options.Network.GetPrunableHeight(firstHeight)))
		limits.skipHeight = min(expiredHeight, x.getLastGroupEnd(role.Archived.Last))
	}
	switch hasDuty := role.MustKeepHistory || hasArchive; {
	case !hasDuty:
		limits.deleteHeight = attestedHeight
	case expiredHeight >= firstHeight && !x.hasFreeSpace(1):
		// The node must keep voting. It deletes only what the others have, so its own attestation must not count.
		group := alignHeights(firstHeight, x.source.GroupSize())
		isWithdrawn := !role.Attested.Overlaps(group)
		if isWithdrawing = !hasArchive; isWithdrawing {
			isWithdrawn = x.withdrawGroup(group)
		} else {
			limits.moveHeight = expiredHeight
		}
		if isWithdrawn && role.HasArchiveNodes {
			// The ledger may have advanced since attestedHeight, in which the own attestation still counted.
			limits.deleteHeight = min(attestedHeight, group.Last, x.getLastGroupEnd(x.options.Network.GetPrunableHeight(firstHeight)))
		}
	case !role.MustKeepHistory:
		limits.moveHeight = expiredHeight
	case hasArchive && !role.HasTooFewStores:
		// Archive nodes that share one bucket keep their disks' copies, because it counts once.
		limits.moveHeight = attestedHeight
	default:
		limits.skipHeight = 0
	}
	limits.skipHeight = max(limits.skipHeight, limits.moveHeight)
	if !isWithdrawing {
		x.remote.withdrawal.setLastHeight(0)
	}
	return limits
}

func (x *environment) needsUnpruning() bool {
	role := x.getRole()
	needsDiskCopy := role.MustKeepHistory && (!x.attestsBucket() || role.HasTooFewStores)
	return x.source.PrunedHeight() > 0 && needsDiskCopy && x.hasFreeSpace(2)
}

// unpruneLastGroup makes an archive node fetch the newest group that it has pruned, as before it was listed, or while
// a shared bucket counted as several stores. It first finds a source, because an earlier release may have
// pruned the group everywhere.
func (x *Index) unpruneLastGroup() (hasProgress bool, _ error) {
	prunedHeight := x.source.PrunedHeight()
	if prunedHeight == 0 || !x.needsUnpruning() {
		return false, nil
	}
	// One group at a time shows how much the disk holds.
	missing, _ := x.source.ListMissing()
	header, err := x.source.ReadHeader(prunedHeight)
	next := alignHeights(prunedHeight+1, x.source.GroupSize())
	if err != nil || slices.ContainsFunc(missing, next.Overlaps) {
		return false, nil
	}
	if _, err = x.ReadBlock(prunedHeight); err != nil && x.fetchBody(header) != nil {
		err = nil
	}
	if x.remote.unpruneFailure.set(err); err != nil {
		return false, errNoSource
	}
	defer x.dropPrunedRuns()
	return true, x.source.Unprune(x.getLastGroupEnd(prunedHeight - 1))
}
