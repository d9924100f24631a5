package ledger

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"marlowe.example/marrow/types"
)

// maxDeltaBytes exceeds the deltas of any block.
const maxDeltaBytes = 256 << 20

// Increment is the difference between a state and an earlier one, its base. Applying it is much faster than
// executing the blocks between them. Its bytes are those of a snapshot up to the pages, without the sections that
// the base has. Then follow the deltas of the blocks after the base that the state lacks, each with a 32-bit length.
type Increment struct{ base, snapshot *Snapshot }

// BuildIncrement returns the changes since base, an earlier snapshot of the same ledger.
// It returns nil if no block, or a Restore, is between the two.
func (s *Snapshot) BuildIncrement(base *Snapshot) *Increment {
	if base.balances != s.balances || base.Height >= s.Height {
		return nil
	}
	return &Increment{base: base, snapshot: s}
}

// sectionSet has sections by their hashes.
type sectionSet map[types.Hash]*section

func collectSections(s *state) sectionSet {
	set := sectionSet{}
	for _, section := range s.listAllSections() {
		set[section.hash] = section
	}
	return set
}

// findSection returns the element with the content of s, or nil.
func (set sectionSet) findSection(s *section) *section {
	if found := set[s.hash]; found != nil && found.layout == s.layout && found.sizeBytes == s.sizeBytes {
		return found
	}
	return nil
}

// listContents returns the sections that the base lacks, and the deltas that the state lacks.
func (i *Increment) listContents() (sections []*section, deltas []deltaList) {
	s, known := i.snapshot.state, collectSections(i.base.state)
	record := i.base.lastFlush
	for height := i.base.Height + 1; height+stripeCount <= s.height; height++ {
		record = record.next
		deltas = append(deltas, record.deltas)
	}
	return slices.DeleteFunc(s.listAllSections(), func(s *section) bool { return known.findSection(s) != nil }), deltas
}

// CountBytes returns what WriteTo writes, apart from the manifest and the lengths.
func (i *Increment) CountBytes() int {
	sections, deltas := i.listContents()
	sizeBytes := countSectionBytes(sections)
	for _, blockDeltas := range deltas {
		sizeBytes += len(blockDeltas)
	}
	return sizeBytes
}

// WriteTo is safe on any goroutine.
func (i *Increment) WriteTo(destination io.Writer) (int64, error) {
	sections, deltas := i.listContents()
	writer := i.snapshot.beginWrite(destination)
	for _, section := range sections {
		writer.writeBytes(section.data)
	}
	for _, blockDeltas := range deltas {
		writer.writeSized(blockDeltas)
	}
	return writer.finish()
}

// StoredIncrement has the bytes of an Increment, and the root that its state must have.
type StoredIncrement struct {
	Source io.Reader
	Root   types.Hash
}

// applyIncrement returns the state of increment, and advances balances to it from base.
// Only verifyBalances shows whether the deltas that this state lacks were right.
func applyIncrement(increment StoredIncrement, base *state, balances *balanceTable) (*state, error) {
	s, err := readState(increment.Source, increment.Root, collectSections(base))
	if err != nil {
		return nil, err
	}
	balances.grow(s.registry.balanceCount)
	for height := base.height + 1; height <= s.height; height++ {
		if height+stripeCount > s.height {
			balances.applyBlock(s.registry.Rules(), s.deltas[height%stripeCount].data)
			continue
		}
		deltas, err := readDeltas(increment.Source, s.registry.balanceCount)
		if err != nil {
			return nil, fmt.Errorf("deltas of block %d: %w", height, err)
		}
		balances.applyDeltas(deltas, 1)
	}
	return s, checkEnd(increment.Source)
}

// readDeltas returns unverified deltas, whose indexes exist in a state with balanceCount balances.
func readDeltas(source io.Reader, balanceCount uint32) (deltaList, error) {
	var sizeBytes uint32
	if err := binary.Read(source, binary.BigEndian, &sizeBytes); err != nil {
		return nil, err
	} else if sizeBytes > maxDeltaBytes || sizeBytes%deltaBytes != 0 {
		return nil, fmt.Errorf("size is %d bytes, expected a multiple of %d up to %d",
			sizeBytes, deltaBytes, maxDeltaBytes)
	}
	deltas := make(deltaList, sizeBytes)
	if _, err := io.ReadFull(source, deltas); err != nil {
		return nil, err
	}
	for position := range deltas.countRecords() {
		index, _ := deltas.getRecord(position)
		if !hasIndex(index, balanceCount) {
			return nil, fmt.Errorf("index %d does not exist", index)
		}
	}
	return deltas, nil
}
