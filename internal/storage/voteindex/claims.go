package voteindex

import (
	"slices"
	"sort"

	"marlowe.example/marrow/types"
)

// maxClaims bounds the memory of a ClaimTable to about 50 MB.
const maxClaims = 1 << 17

// Claim is an unverified vote that a peer says it holds.
type Claim struct {
	Holder types.NodeID
	Votes  *types.Aggregate
}

// claimEntry is the part of a claim that is about one signer.
type claimEntry struct {
	Claim
	signer types.NodeID
}

// ClaimTable compares the claims of different peers, which may have no connection to each other. It
// is in memory, and the zero value is empty. The entries of one signer never conflict, so they ascend in both
// rounds, and those that conflict with a vote are contiguous. A forged claim hides no other, because
// each holder has its own entry.
type ClaimTable struct {
	bySigner map[types.NodeID][]*claimEntry
	// byHolder lists the entries oldest first.
	byHolder   map[types.NodeID][]*claimEntry
	entryCount int
}

// findRange returns the bounds of the entries that conflict with link or are equal to it.
func findRange(entries []*claimEntry, link *types.Link) (first, end int) {
	index := sort.Search(len(entries), func(index int) bool { return entries[index].Votes.Link.Target.Round >= link.Target.Round })
	isUnrelated := func(entry *claimEntry) bool {
		return entry.Votes.Link != *link && types.FindConflict(entry.Votes.Link, *link) == types.NoConflict
	}
	return sort.Search(index, func(lower int) bool { return !isUnrelated(entries[lower]) }),
		index + sort.Search(len(entries)-index, func(offset int) bool { return isUnrelated(entries[index+offset]) })
}

// AddClaim reports whether claim conflicts with an earlier one. It is then not added for that signer.
func (t *ClaimTable) AddClaim(claim Claim) (hasConflict bool) {
	if t.bySigner == nil {
		t.bySigner, t.byHolder = map[types.NodeID][]*claimEntry{}, map[types.NodeID][]*claimEntry{}
	}
	for signer := range claim.Votes.Signers.All() {
		entries := t.bySigner[signer]
		switch first, end := findRange(entries, &claim.Votes.Link); {
		case first < end && entries[first].Votes.Link != claim.Votes.Link:
			hasConflict = true
		case !slices.ContainsFunc(entries[first:end], func(entry *claimEntry) bool { return entry.Holder == claim.Holder }):
			added := &claimEntry{claim, signer}
			t.bySigner[signer], t.byHolder[claim.Holder] = slices.Insert(entries, end, added), append(t.byHolder[claim.Holder], added)
			if t.entryCount++; t.entryCount > maxClaims {
				t.removeOldestEntry(t.findLargestHolder())
			}
		}
	}
	return hasConflict
}

// ListConflicts returns, for each signer of votes, one conflicting claim of each holder.
func (t *ClaimTable) ListConflicts(votes *types.Aggregate) (claims []Claim) {
	isListed := map[*types.Aggregate]bool{}
	for signer := range votes.Signers.All() {
		first, end := findRange(t.bySigner[signer], &votes.Link)
		hasClaim := map[types.NodeID]bool{}
		for _, entry := range t.bySigner[signer][first:end] {
			if entry.Votes.Link == votes.Link || hasClaim[entry.Holder] {
				continue
			}
			if hasClaim[entry.Holder] = true; !isListed[entry.Votes] {
				claims, isListed[entry.Votes] = append(claims, entry.Claim), true
			}
		}
	}
	return claims
}

// RemoveHolder forgets the claims of holder.
func (t *ClaimTable) RemoveHolder(holder types.NodeID) {
	var signers types.Bitmap
	for _, entry := range t.byHolder[holder] {
		signers.Add(entry.signer)
	}
	for signer := range signers.All() {
		t.bySigner[signer] = slices.DeleteFunc(t.bySigner[signer], func(entry *claimEntry) bool { return entry.Holder == holder })
	}
	t.entryCount -= len(t.byHolder[holder])
	delete(t.byHolder, holder)
}

// findLargestHolder breaks ties by ID, so that the result does not depend on the order of the map.
func (t *ClaimTable) findLargestHolder() (largest types.NodeID) {
	maxCount := 0
	for holder, entries := range t.byHolder {
		if len(entries) > maxCount || (len(entries) == maxCount && holder < largest) {
			largest, maxCount = holder, len(entries)
		}
	}
	return largest
}

func (t *ClaimTable) removeOldestEntry(holder types.NodeID) {
	removed := t.byHolder[holder][0]
	entries := t.bySigner[removed.signer]
	first, _ := findRange(entries, &removed.Votes.Link)
	index := first + slices.Index(entries[first:], removed)
	t.bySigner[removed.signer], t.byHolder[holder] = slices.Delete(entries, index, index+1), t.byHolder[holder][1:]
	t.entryCount--
}
