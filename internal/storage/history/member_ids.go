package history

import (
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/internal/storage/packedbatch"
	"marlowe.example/marrow/types"
)

func (m *manifest) isOwnMember(member string) bool { return member != "" && member == m.member }

// followMember returns the own member, and drops the history that was kept for another.
func (x *catalog) followMember() string {
	x.mutex.RLock()
	member := x.manifest.member
	x.mutex.RUnlock()
	if x.options.GetMember == nil {
		return member
	}
	// A node whose validator has left keeps its last member's history.
	current := x.options.GetMember()
	if current == "" || current == member {
		return member
	}
	x.editManifest(func() {
		if x.manifest.member != current {
			x.dropRuns(familyMemberIDs, matchAnyRun)
			x.dropRuns(familyMemberEntries, matchAnyRun)
			x.manifest.member, x.manifest.memberIDHeights = current, nil
		}
	})
	return current
}

// flushMemberIDs records that ids are all IDs of member in heights, unless that is no longer the own member.
func (x *indexer) flushMemberIDs(member string, ids *table.Memory, heights interval.Range) error {
	return x.flushIDRun(familyMemberIDs, ids, heights, func() bool { return x.manifest.member == member })
}

// selectMemberIDs returns the IDs of the member with ordinal. They include those of senders that had no ordinal.
func (m *memtable) selectMemberIDs(ordinal uint64) *table.Memory {
	var records []table.Record
	for record := range m.ids.All() {
		position := unpackPosition(record.Value)
		sender := uint64(m.blocks[position.Height-m.heights.First].senders[position.Index])
		if sender == ordinal || sender == unknownOrdinal {
			records = append(records, record)
		}
	}
	selected := new(table.Memory)
	selected.Reserve(uint64(len(records)))
	selected.Insert(records)
	return selected
}

// listMemberIDs returns the IDs that member has used in the block at height. It reads only that member's items.
func (x *blockQueries) listMemberIDs(member string, height uint64) (ids []memberID, err error) {
	reader := blockReader{index: x}
	defer reader.releaseBuffers()
	if err := reader.seekBlock(height); err != nil {
		return nil, err
	}
	var items []types.BlockItem
	for batchIndex := range reader.layout.batchEnds {
		if items, err = reader.readItems(items, batchIndex, &packedbatch.Filter{Sender: member}); err != nil {
			return nil, err
		}
		for index := range items {
			item := &items[index]
			if err := reader.loadOutcome(item); err != nil {
				return nil, err
			} else if item.Outcome.IsFirstUse() {
				ids = append(ids, memberID{item.Digest(), Position{height, uint32(item.Index)}})
			}
		}
	}
	err = reader.visitLaterPages(func(page laterPage, first Position) { ids = appendLaterIDs(ids, page, first, member) })
	return ids, err
}
