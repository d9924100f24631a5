package ledger

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// A snapshot is snapshotMagic, the manifest with a 32-bit length, the sections, and
// for each page of balances and then of entry counts either a 0 byte if it is all zero or a 1 byte and its contents.
// Everything after the manifest has its size and hash in a part before it.
const (
	snapshotMagic = "marrow-snapshot/2\n"
	// unversionedSnapshotMagic precedes a manifest without a protocol version.
	unversionedSnapshotMagic = "marrow-snapshot/1\n"
	maxManifestBytes         = 4 << 20
	maxSnapshotIOBytes       = 256 << 10
	manifestLengthBytes      = 4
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
	pages []*page
}

// Snapshot returns the committed state. It copies no balances or IDs.
func (l *Ledger) Snapshot() *Snapshot {
	l.flush()
	l.head.seal(l.balances, nil)
	snapshot := &Snapshot{Height: l.head.height, Root: l.head.root, state: l.head}
	for _, array := range l.balances.listArrays(l.head.registry.Rules()) {
		snapshot.pages = append(snapshot.pages, array.sharePages()...)
	}
	return snapshot
}

// SectionWriter is a destination that can refer to the sections of earlier snapshots.
type SectionWriter interface {
	io.Writer
	// BeginSection announces that the next sizeBytes, which are not zero, have the SHA-256
	// digest hash. The caller omits them if isStored.
	BeginSection(hash types.Hash, sizeBytes int) (isStored bool, err error)
}

// WriteTo writes the same bytes on every node, except for the IDs that destination has
// stored if it is a SectionWriter. It is safe on any goroutine.
func (s *Snapshot) WriteTo(destination io.Writer) (int64, error) {
	writer := bufio.NewWriterSize(destination, min(maxSnapshotIOBytes, len(s.pages)*len(zeroPage)))
	var acceptedBytes int64
	writeBytes := func(data []byte) {
		// A bufio.Writer keeps its first error, and Flush returns it.
		count, _ := writer.Write(data)
		acceptedBytes += int64(count)
	}
	manifest, magic := codec.Encode(s.state), snapshotMagic
	if !s.state.version.Rules().HasVersionField {
		magic = unversionedSnapshotMagic
	}
	writeBytes(binary.BigEndian.AppendUint32([]byte(magic), uint32(len(manifest))))
	writeBytes(manifest)
	for _, section := range s.state.listFixedSections() {
		writeBytes(section.data)
	}
	sections, hasSections := destination.(SectionWriter)
	for _, block := range s.state.ids.blocks {
		isStored := false
		if sizeBytes := len(block.digests.data); hasSections && sizeBytes >= minSharedSectionBytes && writer.Flush() == nil {
			var err error
			if isStored, err = sections.BeginSection(block.digests.hash, sizeBytes); err != nil {
				return acceptedBytes, err
			}
		}
		if !isStored {
			writeBytes(block.digests.data)
		}
	}
	for _, section := range s.state.registry.listSections() {
		writeBytes(section.data)
	}
	zeroMarker, dataMarker := []byte{0}, []byte{1}
	for _, page := range s.pages {
		if *page == zeroPage {
			writeBytes(zeroMarker)
		} else {
			writeBytes(dataMarker)
			writeBytes(page[:])
		}
	}
	err := writer.Flush()
	return acceptedBytes - int64(writer.Buffered()), err
}

// Restore replaces the committed state with the snapshot in source, only if all of
// it matches expectedRoot. Every earlier Execution becomes stale.
func (l *Ledger) Restore(source io.Reader, expectedRoot types.Hash) error {
	restored, err := readState(source, expectedRoot)
	if err != nil {
		return fmt.Errorf("read snapshot: %w", err)
	}
	if restored.genesisHash != l.genesisHash {
		return fmt.Errorf("snapshot belongs to network %v, expected %v", restored.genesisHash, l.genesisHash)
	}
	if !restored.version.Rules().HasGovernance {
		restored.registry.Parameters = l.genesis.Parameters()
	}
	balances, err := readBalances(source, restored.registry)
	if err != nil {
		return fmt.Errorf("read snapshot balances: %w", err)
	}
	if err := restored.verifyBalances(balances); err != nil {
		return err
	}
	l.ids, l.headExecution = buildIDIndex(restored.ids), nil
	l.parent.Store(nil)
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
	if magic := string(prefix[:len(snapshotMagic)]); magic == unversionedSnapshotMagic {
		s.version = types.FirstProtocolVersion
	} else if magic != snapshotMagic {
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
	return s, codec.Decode(manifest, s)
}

// readState reads and verifies everything before the pages.
func readState(source io.Reader, expectedRoot types.Hash) (*state, error) {
	s, err := readManifest(source)
	if err != nil {
		return nil, err
	}
	if s.root = s.hashManifest(); s.root != expectedRoot {
		return nil, fmt.Errorf("%w: its root is %v, expected %v", ErrSnapshotMismatch, s.root, expectedRoot)
	}
	if err := readSections(source, s.listSections()); err != nil {
		return nil, err
	}
	for _, block := range s.ids.blocks {
		s.ids.assignSequence(block)
	}
	if s.registry, err = decodeRegistry(s); err != nil {
		return nil, err
	}
	return s, readSections(source, s.registry.listSections())
}

// readSections reads the data of sections, whose sizes and hashes are verified.
func readSections(source io.Reader, sections []*section) error {
	for index, section := range sections {
		section.data = make([]byte, section.sizeBytes)
		if _, err := io.ReadFull(source, section.data); err != nil {
			return err
		}
		if sha256.Sum256(section.data) != section.hash {
			return fmt.Errorf("%w: section %d has another hash", ErrSnapshotMismatch, index)
		}
	}
	return nil
}

func readBalances(source io.Reader, registry *Registry) (*balanceTable, error) {
	balances := new(balanceTable)
	balances.grow(registry.balanceCount)
	reader := bufio.NewReaderSize(source, min(maxSnapshotIOBytes, len(balances.pages)*len(zeroPage)))
	for _, array := range balances.listArrays(registry.Rules()) {
		if err := array.readPages(reader); err != nil {
			return nil, err
		}
	}
	switch _, err := reader.ReadByte(); {
	case err == nil:
		return nil, errors.New("data follows the last page")
	case !errors.Is(err, io.EOF):
		return nil, err
	}
	return balances, nil
}

func (a *pageArray) readPages(reader *bufio.Reader) error {
	for pageIndex := range a.pages {
		marker, err := reader.ReadByte()
		if err == nil && marker == 1 {
			a.pages[pageIndex], a.flags[pageIndex].isWritable = new(page), true
			_, err = io.ReadFull(reader, a.pages[pageIndex][:])
		} else if marker > 1 {
			err = fmt.Errorf("marker is %d, expected 0 or 1", marker)
		}
		if err != nil {
			return fmt.Errorf("page %d: %w", pageIndex, err)
		}
	}
	return nil
}

// verifyBalances checks each stripe against its hash, after undoing the blocks
// since that hash was taken. It sets encodedStripes.
func (s *state) verifyBalances(balances *balanceTable) error {
	for stripe := range uint32(stripeCount) {
		hash, encoded := balances.hashStripe(stripe, s.listUndoAdjustments(stripe))
		if hash != s.stripeHashes[stripe] {
			return fmt.Errorf("%w: stripe %d of the balances has another hash", ErrSnapshotMismatch, stripe)
		}
		s.encodedStripes[stripe] = encoded
	}
	return nil
}

// listUndoAdjustments returns the adjustments that undo the blocks since stripe was hashed.
func (s *state) listUndoAdjustments(stripe uint32) (adjustments []adjustment) {
	for height := s.height; height > 0 && height%stripeCount != uint64(stripe); height-- {
		adjustments = appendAdjustments(adjustments, s.deltas[height%stripeCount].data, stripe, -1)
	}
	return adjustments
}
