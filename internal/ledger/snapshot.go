package ledger

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/parallel"
	"marlowe.example/marrow/internal/format/stateproof"
	"marlowe.example/marrow/types"
)

// A snapshot is its magic, the manifest with a 32-bit length, the sections, and the pages of balances and then of
// entry counts. Each other page that is not zero follows, after its 32-bit index.
// Everything after the manifest has its size and hash in a part before it.
const (
	snapshotMagic = "marrow-snapshot/3\n"
	// unpackedSnapshotMagic is that of a state without Rules.HasSectionParts.
	unpackedSnapshotMagic = "marrow-snapshot/2\n"
	// unversionedSnapshotMagic precedes a manifest without a protocol version.
	unversionedSnapshotMagic = "marrow-snapshot/1\n"
	maxManifestBytes         = 4 << 20
	maxSnapshotIOBytes       = 256 << 10
	manifestLengthBytes      = 4
	minParallelSectionBytes  = 1 << 20
	// Below minSharedSectionBytes, a block's IDs cost less to write again than to refer to.
	minSharedSectionBytes = 1 << 10
)

// ErrSnapshotMismatch reports a snapshot that does not have the expected root.
var ErrSnapshotMismatch = errors.New("snapshot does not match the state root")

// Snapshot is an immutable view of one committed state.
type Snapshot struct {
	Height uint64
	// Root is the ParentStateRoot of the block after Height.
	Root types.Hash

	state *state
	// balances with the blocks after lastFlush undone are those of state. mutex guards them.
	balances  *balanceTable
	lastFlush *flushRecord
	mutex     *sync.RWMutex
	// pageCounts has one element for each of listArrays, and sparsePageCounts for each of listSparseArrays.
	pageCounts, sparsePageCounts []uint32
}

// Snapshot returns the committed state. It copies no balances or IDs. It keeps the deltas of all later blocks
// in memory for as long as it is reachable.
func (l *Ledger) Snapshot() *Snapshot {
	l.flush()
	l.head.seal(l.balances, nil)
	snapshot := &Snapshot{
		Height: l.head.height, Root: l.head.root, state: l.head,
		balances: l.balances, lastFlush: l.balances.lastFlush, mutex: &l.mutex,
	}
	for _, array := range l.balances.listArrays(l.head.registry.Rules()) {
		snapshot.pageCounts = append(snapshot.pageCounts, array.countPages())
	}
	for _, array := range l.balances.listSparseArrays() {
		snapshot.sparsePageCounts = append(snapshot.sparsePageCounts, array.countPages())
	}
	return snapshot
}

// SnapshotParent returns the state before the last committed block, or nil if none has followed LoadGenesis or Restore.
// That block commits to the state, so peers can verify it while no further block is final.
func (l *Ledger) SnapshotParent() *Snapshot { return l.parentSnapshot }

// EstimateBytes returns an approximate upper bound of what WriteTo writes.
func (s *Snapshot) EstimateBytes() (sizeBytes int) {
	pageBytes := stateproof.PageBytes
	if s.state.registry.Rules().HasSectionParts {
		pageBytes = typicalPackedPageBytes
	}
	for _, pageCount := range s.pageCounts {
		sizeBytes += int(pageCount) * pageBytes
	}
	sizeBytes += s.state.open.countRecords() * 8 * (stateproof.ValuesPerRecord + 1)
	return sizeBytes + countSectionBytes(s.state.listAllSections())
}

func (s *state) selectMagic() string {
	switch rules := s.version.Rules(); {
	case rules.HasSectionParts:
		return snapshotMagic
	case rules.HasVersionField:
		return unpackedSnapshotMagic
	}
	return unversionedSnapshotMagic
}

// SectionWriter is a destination that can refer to the sections of earlier snapshots.
type SectionWriter interface {
	io.Writer
	// BeginSection announces that the next sizeBytes, which are not zero, have the SHA-256
	// digest hash. The caller omits them if isStored.
	BeginSection(hash types.Hash, sizeBytes int) (isStored bool, err error)
}

// snapshotWriter counts the bytes that it writes, and keeps the first error for finish.
type snapshotWriter struct {
	*bufio.Writer
	acceptedBytes int64
}

func (w *snapshotWriter) writeBytes(data []byte) {
	count, _ := w.Write(data)
	w.acceptedBytes += int64(count)
}

// writeSized writes data after its 32-bit length.
func (w *snapshotWriter) writeSized(data []byte) {
	w.writeBytes(binary.BigEndian.AppendUint32(nil, uint32(len(data))))
	w.writeBytes(data)
}

func (w *snapshotWriter) finish() (int64, error) {
	err := w.Flush()
	return w.acceptedBytes - int64(w.Buffered()), err
}

// beginWrite returns a writer that has written the magic and the manifest.
func (s *Snapshot) beginWrite(destination io.Writer) *snapshotWriter {
	bufferBytes := min(maxSnapshotIOBytes, int(s.pageCounts[0])*stateproof.PageBytes)
	writer := &snapshotWriter{Writer: bufio.NewWriterSize(destination, bufferBytes)}
	writer.writeBytes([]byte(s.state.selectMagic()))
	writer.writeSized(codec.Encode(s.state))
	return writer
}

// WriteTo writes the same bytes on every node, except for the IDs that destination has
// stored if it is a SectionWriter. It is safe on any goroutine.
func (s *Snapshot) WriteTo(destination io.Writer) (int64, error) {
	writer := s.beginWrite(destination)
	for _, section := range s.state.listFixedSections() {
		writer.writeBytes(section.data)
	}
	sections, hasSections := destination.(SectionWriter)
	for _, block := range s.state.ids.blocks {
		isStored := false
		if sizeBytes := len(block.digests.data); hasSections && sizeBytes >= minSharedSectionBytes && writer.Flush() == nil {
			var err error
			if isStored, err = sections.BeginSection(block.digests.hash, sizeBytes); err != nil {
				return writer.acceptedBytes, err
			}
		}
		if !isStored {
			writer.writeBytes(block.digests.data)
		}
	}
	for _, section := range s.state.registry.listSections() {
		writer.writeBytes(section.data)
	}
	rules, buffer := s.state.registry.Rules(), new([maxPackedPageBytes]byte)
	for index, array := range s.balances.listArrays(rules) {
		for p := range s.iteratePages(array, s.pageCounts[index]) {
			writer.writeBytes(encodePage(buffer, p, rules.HasSectionParts))
		}
	}
	s.writeSparsePages(writer, buffer)
	return writer.finish()
}

// Restore replaces the committed state with the snapshot in source, only if all of
// it matches expectedRoot. Every earlier Execution becomes stale.
func (l *Ledger) Restore(source io.Reader, expectedRoot types.Hash) error {
	return l.RestoreWithIncrements(source, expectedRoot, nil)
}

// RestoreWithIncrements is Restore for the state of the last of increments. Each must be
// based on the previous one, and the first on the snapshot.
func (l *Ledger) RestoreWithIncrements(source io.Reader, expectedRoot types.Hash, increments []StoredIncrement) error {
	restored, err := readState(source, expectedRoot, nil)
	if err != nil {
		return fmt.Errorf("read snapshot: %w", err)
	}
	if restored.genesisHash != l.genesisHash {
		return fmt.Errorf("snapshot belongs to network %v, expected %v", restored.genesisHash, l.genesisHash)
	}
	balances, err := readBalances(source, restored.registry)
	if err != nil {
		return fmt.Errorf("read snapshot balances: %w", err)
	}
	for _, increment := range increments {
		baseHeight := restored.height
		if restored, err = applyIncrement(increment, restored, balances); err != nil {
			return fmt.Errorf("read the increment after height %d: %w", baseHeight, err)
		}
	}
	if !restored.version.Rules().HasGovernance {
		restored.registry.Parameters = l.genesis.Parameters()
	}
	if err := restored.verifyBalances(balances); err != nil {
		return err
	}
	restored.open = buildOpenIndex(balances, restored.registry)
	l.ids, l.headExecution = buildIDIndex(restored.ids, restored.height, l.countRetainedBlocks(restored)), nil
	l.parent.Store(nil)
	l.parentSnapshot = nil
	l.publishState(restored, balances, nil)
	return nil
}

func readManifest(source io.Reader) (*state, error) {
	var prefix [len(snapshotMagic) + manifestLengthBytes]byte
	if _, err := io.ReadFull(source, prefix[:]); err != nil {
		return nil, err
	}
	// Decoding replaces a version that the manifest encodes.
	s := &state{version: types.MinLiveProtocolVersion}
	magic := string(prefix[:len(snapshotMagic)])
	if magic == unversionedSnapshotMagic {
		s.version = types.FirstProtocolVersion
	} else if magic != snapshotMagic && magic != unpackedSnapshotMagic {
		return nil, fmt.Errorf("format is %q, expected %q", magic, snapshotMagic)
	}
	sizeBytes := int64(binary.BigEndian.Uint32(prefix[len(snapshotMagic):]))
	if sizeBytes > maxManifestBytes {
		return nil, fmt.Errorf("manifest has %d bytes, the limit is %d", sizeBytes, maxManifestBytes)
	}
	manifest, err := io.ReadAll(io.LimitReader(source, sizeBytes))
	if err != nil {
		return nil, err
	}
	if int64(len(manifest)) < sizeBytes {
		return nil, io.ErrUnexpectedEOF
	}
	if err := codec.Decode(manifest, s); err != nil {
		return nil, err
	}
	if s.version.CheckSupport() == nil && magic != s.selectMagic() {
		return nil, fmt.Errorf("%w: format is %q, expected %q", ErrSnapshotMismatch, magic, s.selectMagic())
	}
	for stripe := range s.deltas {
		s.deltas[stripe].layout = selectLayout(s.version.Rules(), &stateproof.DeltaRecords)
	}
	return s, nil
}

// readState reads and verifies everything before the pages. source lacks the sections in known.
func readState(source io.Reader, expectedRoot types.Hash, known sectionSet) (*state, error) {
	s, err := readManifest(source)
	if err != nil {
		return nil, err
	}
	if s.root = s.hashManifest(); s.root != expectedRoot {
		return nil, fmt.Errorf("%w: its root is %v, expected %v", ErrSnapshotMismatch, s.root, expectedRoot)
	}
	if err := readSections(source, s.listSections(), known); err != nil {
		return nil, err
	}
	for _, block := range s.ids.blocks {
		s.ids.assignSequence(block)
	}
	if s.registry, err = decodeRegistry(s); err != nil {
		return nil, err
	}
	return s, readSections(source, s.registry.listSections(), known)
}

// readSections reads the data of sections, and verifies it against their sizes and hashes.
func readSections(source io.Reader, sections []*section, known sectionSet) error {
	sections = slices.DeleteFunc(sections, func(s *section) bool {
		if earlier := known.findSection(s); earlier != nil {
			*s = *earlier
			return true
		}
		return false
	})
	taskSize := max(len(sections), 1)
	if countSectionBytes(sections) >= minParallelSectionBytes {
		taskSize = 1
	}
	parallel.ForChunks(sections, taskSize, func(task []*section) {
		for _, section := range task {
			section.data = make([]byte, section.sizeBytes)
			touchMemory(section.data)
		}
	})
	for _, section := range sections {
		if _, err := io.ReadFull(source, section.data); err != nil {
			return err
		}
	}
	return parallel.CheckChunks(sections, taskSize, func(task []*section) error {
		for _, section := range task {
			expected := section.hash
			if section.seal(); section.hash != expected {
				return fmt.Errorf("%w: a section has the hash %v, expected %v",
					ErrSnapshotMismatch, section.hash, expected)
			}
		}
		return nil
	})
}

// touchMemory takes the page faults of new memory, which are most of the time of a Restore.
// Other cores can share that work.
func touchMemory(memory []byte) {
	const osPageBytes = 4096
	for offset := 0; offset < len(memory); offset += osPageBytes {
		memory[offset] = 0
	}
}
