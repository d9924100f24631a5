package voteindex

import (
	"cmp"
	"slices"
	"sort"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// sequence is a set of links of which no two conflict. Sorted by target round,
// such links are sorted by source round too, so those that conflict with any
// other link are one contiguous range (rule 16).
type sequence struct {
	file  *pageFile
	owner types.NodeID
	pages []*page
	// lastTargets[n] is pages[n].last.target. Searching it dereferences no page.
	lastTargets []uint64
}

// visitConflicts calls visit for each entry that conflicts with link and whose
// signers pass isRelevant, until visit returns false. It reads only pages whose
// union of signers passes. visit must not read a page or retain the entry.
func (s *sequence) visitConflicts(link *types.Link, isRelevant func(types.Bitmap) bool, visit func(*entry) bool) error {
	vote := getRounds(link)
	start := sort.Search(len(s.pages), func(index int) bool { return !s.pages[index].last.isBefore(vote) })
	for _, p := range s.pages[start:] {
		if vote.isBefore(p.first) {
			break
		}
		if !isRelevant(p.signers) {
			continue
		}
		entries, err := s.file.readCandidates(p, vote)
		if err != nil {
			return err
		}
		for index := range entries {
			candidate := &entries[index]
			if types.FindConflict(candidate.link, *link) != types.NoConflict && isRelevant(candidate.signers) && !visit(candidate) {
				return nil
			}
		}
	}
	return nil
}

func (s *sequence) searchPages(target uint64) int {
	pageIndex, _ := slices.BinarySearch(s.lastTargets, target)
	return pageIndex
}

func (l entryList) searchTarget(target uint64) (position int, isFound bool) {
	position = sort.Search(len(l), func(index int) bool { return l[index].link.Target.Round >= target })
	return position, position < len(l) && l[position].link.Target.Round == target
}

// findTarget returns the entry with vote's target round, or nil. The entry is valid
// until the next page is read. vote.source only narrows the search.
func (s *sequence) findTarget(vote rounds) (*entry, error) {
	target := vote.target
	pageIndex := s.searchPages(target)
	if pageIndex == len(s.pages) || s.pages[pageIndex].first.target > target {
		return nil, nil
	}
	entries, err := s.file.readCandidates(s.pages[pageIndex], vote)
	if position, isFound := entries.searchTarget(target); isFound {
		return &entries[position], nil
	}
	return nil, err
}

// insertVotes records the aggregate at location. link conflicts with no entry.
func (s *sequence) insertVotes(link *types.Link, signers types.Bitmap, location recordlog.Location) error {
	if len(s.pages) == 0 {
		s.insertPage(0, entryList{{link: *link}})
	}
	pageIndex := min(s.searchPages(link.Target.Round), len(s.pages)-1)
	p := s.pages[pageIndex]
	entries, err := s.file.readMutableEntries(p)
	if err != nil {
		return err
	}
	position, isFound := entries.searchTarget(link.Target.Round)
	if !isFound {
		entries = slices.Insert(entries, position, entry{link: *link})
	}
	changed := &entries[position]
	changed.signers = addSigners(changed.signers, signers)
	changed.locations = codec.Append(slices.Clip(changed.locations), &location)
	p.signers = addSigners(p.signers, signers)
	if len(entries) > maxPageEntries {
		// Appending leaves full pages behind. Any other insertion splits evenly.
		split := len(entries) / 2
		if position == maxPageEntries {
			split = position
		}
		s.insertPage(pageIndex+1, slices.Clone(entries[split:]))
		entries = entries[:split]
		p.signers = entries.uniteSigners()
	}
	s.file.setEntries(p, entries)
	s.lastTargets[pageIndex] = p.last.target
	return nil
}

func (s *sequence) insertPage(pageIndex int, entries entryList) {
	p := &page{owner: s.owner, number: uint32(len(s.pages)), signers: entries.uniteSigners()}
	s.file.setEntries(p, entries)
	s.pages = slices.Insert(s.pages, pageIndex, p)
	s.lastTargets = slices.Insert(s.lastTargets, pageIndex, p.last.target)
}

// sortPages makes the loaded pages searchable.
func (s *sequence) sortPages() {
	slices.SortFunc(s.pages, func(left, right *page) int { return cmp.Compare(left.first.target, right.first.target) })
	s.lastTargets = make([]uint64, len(s.pages))
	for index, p := range s.pages {
		s.lastTargets[index] = p.last.target
	}
}

func (l entryList) uniteSigners() (union types.Bitmap) {
	for index := range l {
		union = addSigners(union, l[index].signers)
	}
	return union
}
