package ingress

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/types"
)

const (
	// archiveTimeout bounds one search of the archive.
	archiveTimeout = 20 * time.Second
	// peerSearchDelay is how long that search runs before the peers are asked too. A client's attempt times out before archiveTimeout.
	peerSearchDelay = 3 * time.Second
)

// searchResult locates the first outcomes of some IDs in all of history up to a block.
type searchResult struct {
	at apitypes.AtBlock
	// positions are in the own history, and belong to the IDs at localIndexes.
	positions    []history.Position
	localIndexes []int
	// peerReceipts are verified, and keyed by the index of their ID.
	peerReceipts map[int]*types.Receipt
	// prunedHeights has, by index, the IDs that are used but whose outcomes cannot be read.
	prunedHeights map[int]uint64
	// unknownIndexes are those of the IDs whose members have no keeper. unknownProblem says so.
	unknownIndexes []int
	unknownProblem *apitypes.Problem
}

// searchedIDs are the arguments of searchHistory.
type searchedIDs struct {
	digests []types.IDDigest
	// describeID returns the member of the ID at index, and the height up to which it is known to have no outcome.
	describeID func(index int) (member []byte, unusedHeight uint64)
}

// newMemberSearch returns the arguments for IDs of one member.
func newMemberSearch(member string, digests []types.IDDigest) searchedIDs {
	name := []byte(member)
	return searchedIDs{digests, func(int) ([]byte, uint64) { return name, 0 }}
}

func newUnknownProblem(coverage history.Coverage, cause error) *apitypes.Problem {
	return apitypes.NewProblem(apitypes.CodeHistoryIncomplete,
		"the node cannot tell whether an ID was used up to height %d: %v", coverage.MissingIDHeight, cause)
}

func newPrunedProblem(id string, height uint64) *apitypes.Problem {
	if height == 0 {
		problem := apitypes.NewProblem(apitypes.CodePruned, "ID %q was already used on this network's predecessor, and cannot be used again", id)
		problem.IsInherited = true
		return problem
	}
	return apitypes.NewProblem(apitypes.CodePruned, "ID %q already has an outcome in block %d, which this node has pruned; the ID cannot be used again", id, height)
}

// searchHistory answers for every height. It asks the archive or peers for each ID for which
// the disk is not enough, and fails if they answer for none.
func (in *Ingress) searchHistory(ctx context.Context, ids searchedIDs) (result searchResult, _ error) {
	positions, coverage, err := in.findLocalOutcomes(ctx, ids)
	if err != nil {
		return result, err
	}
	var remote []*remoteID
	var unreadableHeight uint64
	for index, position := range positions {
		isUnreadable := awaitsBody(position, coverage)
		member, unusedHeight := ids.describeID(index)
		if isUnreadable || (unusedHeight < coverage.MissingIDHeight && !coverage.HasLocalIDs(member)) {
			id := &remoteID{index: index, digest: ids.digests[index], member: string(member), position: position}
			remote = append(remote, id)
		}
		if isUnreadable {
			// Only peers can prove the outcome, or confirm that it is pruned.
			unreadableHeight = max(unreadableHeight, position.Height)
		}
	}
	if unreadableHeight > 0 {
		coverage.MissingIDHeight, coverage.IsRestArchived = max(coverage.MissingIDHeight, unreadableHeight), false
	}
	if len(remote) > 0 {
		if err := in.searchRemote(ctx, remote, coverage); err != nil {
			return result, newUnknownProblem(coverage, err)
		}
		result.peerReceipts = make(map[int]*types.Receipt)
	}
	for _, id := range remote {
		if positions[id.index] = id.position; id.isUnknown {
			result.unknownIndexes, positions[id.index] = append(result.unknownIndexes, id.index), history.Position{}
		} else if id.position.Height > coverage.Height {
			// The remote search came later, and has found a first use after the block at which the result holds.
			positions[id.index] = history.Position{}
		} else if id.receipt != nil {
			result.peerReceipts[id.index], positions[id.index] = id.receipt, history.Position{}
		}
	}
	if len(result.unknownIndexes) > 0 {
		result.unknownProblem = newUnknownProblem(coverage, errNoKeeper)
	}
	result.at = in.describeBlock(coverage.Height, coverage.Slot)
	result.addPositions(positions)
	return result, nil
}

// findLocalOutcomes reads only the files of the node's own member if that has all ids.
func (in *Ingress) findLocalOutcomes(
	ctx context.Context, ids searchedIDs,
) ([]history.Position, history.Coverage, error) {
	ownMember := in.config.History.PeekCoverage().Member
	for index := 0; index < len(ids.digests) && ownMember != ""; index++ {
		if member, _ := ids.describeID(index); string(member) != ownMember {
			ownMember = ""
		}
	}
	if ownMember == "" {
		return in.config.History.FindOutcomes(ctx, ids.digests)
	}
	return in.config.History.FindMemberOutcomes(ctx, ownMember, ids.digests)
}

// awaitsBody reports whether position is in a block of which the node has only the IDs, although it has
// not pruned it: the body is damaged, or was pruned by the peers from which the node synced.
func awaitsBody(position history.Position, coverage history.Coverage) bool {
	return position.IsPruned() && position.Height > coverage.PrunedHeight
}

func (r *searchResult) addPositions(positions []history.Position) {
	for index, position := range positions {
		switch {
		case position.IsPruned():
			if r.prunedHeights == nil {
				r.prunedHeights = make(map[int]uint64)
			}
			r.prunedHeights[index] = position.Height
		case position.HasOutcome():
			r.positions, r.localIndexes = append(r.positions, position), append(r.localIndexes, index)
		}
	}
}

// searchRemote completes ids from the archive, or from peers if that fails or is slower.
func (in *Ingress) searchRemote(ctx context.Context, ids []*remoteID, coverage history.Coverage) (archiveErr error) {
	if !coverage.IsRestArchived {
		return in.searchPeers(ctx, ids, coverage.MissingIDHeight)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	peerIDs := make([]*remoteID, len(ids))
	for index, id := range ids {
		peerIDs[index] = new(*id)
	}
	searchPeers := sync.OnceValue(func() error { return in.searchPeers(ctx, peerIDs, coverage.MissingIDHeight) })
	defer time.AfterFunc(peerSearchDelay, func() {
		// The archive may still supply an outcome that the peers have pruned.
		if searchPeers() == nil && !slices.ContainsFunc(peerIDs, func(id *remoteID) bool { return id.position.IsPruned() }) {
			cancel()
		}
	}).Stop()
	if archiveErr = in.searchArchive(ctx, ids); archiveErr == nil || searchPeers() != nil {
		return archiveErr
	}
	for index, id := range ids {
		*id = *peerIDs[index]
	}
	return nil
}

func (in *Ingress) searchArchive(ctx context.Context, ids []*remoteID) error {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	positions, coverage, err := in.config.History.FindOutcomesWithArchive(ctx, listDigests(ids))
	if err != nil {
		return err
	}
	if !coverage.IsRestArchived {
		return errors.New("the archive's index is incomplete")
	}
	for index, id := range ids {
		id.position = positions[index]
	}
	return nil
}

// hasLocalIDs reports whether the disk has all IDs, or at least those of the node's own member.
func (in *Ingress) hasLocalIDs() bool {
	coverage := in.config.History.PeekCoverage()
	return coverage.HasLocalIDs([]byte(coverage.Member))
}

// probeRemoteIDs searches for a new ID of no member.
func (in *Ingress) probeRemoteIDs(ctx context.Context) error {
	digest := types.NewIDDigest("", in.config.Now().Format(time.RFC3339Nano))
	_, err := in.searchHistory(ctx, newMemberSearch("", []types.IDDigest{digest}))
	in.hasRemoteIDs.Store(err == nil)
	return err
}

// CheckHistoryReadiness returns a problem if submissions fail because their IDs cannot be checked.
func (in *Ingress) CheckHistoryReadiness() error {
	if in.hasLocalIDs() || in.hasRemoteIDs.Load() {
		return nil
	}
	return apitypes.NewProblem(apitypes.CodeHistoryIncomplete,
		"the node lacks the IDs up to height %d, and neither an archive nor its peers can check them", in.config.History.PeekCoverage().MissingIDHeight)
}
