package voteindex

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// A stored entry starts with flags for the fields that it omits, because the entry
// before it has them. Reading an old page costs mostly per byte.
const (
	sourceIsPreviousTarget = 1 << iota
	signersArePrevious
)

const (
	roundBytes      = 8
	checkpointBytes = roundBytes + len(types.Hash{})
)

// rounds are the source and target rounds of a link.
type rounds struct{ source, target uint64 }

func getRounds(link *types.Link) rounds { return rounds{link.Source.Round, link.Target.Round} }

// isBefore reports whether r has a lower target round than other and no conflict with it.
func (r rounds) isBefore(other rounds) bool {
	return r.source <= other.source && r.target < other.target
}

// entry is one link and the logged aggregates that vote for it.
type entry struct {
	link    types.Link
	signers types.Bitmap
	// locations are encoded recordlog.Locations. Only an offense decodes them.
	locations []byte
}

// entryList is the content of a page.
type entryList []entry

// appendPage appends the encoding that entryCursor reads.
func (l entryList) appendPage(output []byte) []byte {
	for index := range l {
		current, flagsOffset := &l[index], len(output)
		output = append(output, 0)
		if index > 0 && current.link.Source == l[index-1].link.Target {
			output[flagsOffset] |= sourceIsPreviousTarget
		} else {
			output = appendCheckpoint(output, &current.link.Source)
		}
		output = appendCheckpoint(output, &current.link.Target)
		if index > 0 && bytes.Equal(current.signers, l[index-1].signers) {
			output[flagsOffset] |= signersArePrevious
		} else {
			output = appendPrefixed(output, current.signers)
		}
		output = appendPrefixed(output, current.locations)
	}
	return output
}

func appendCheckpoint(output []byte, checkpoint *types.Checkpoint) []byte {
	return append(binary.BigEndian.AppendUint64(output, checkpoint.Round), checkpoint.Hash[:]...)
}

func decodeCheckpoint(encoded []byte) types.Checkpoint {
	return types.Checkpoint{Round: binary.BigEndian.Uint64(encoded), Hash: types.Hash(encoded[roundBytes:])}
}

func appendPrefixed(output, value []byte) []byte {
	return append(binary.BigEndian.AppendUint32(output, uint32(len(value))), value...)
}

// entryCursor steps through an encoded page without copying any field.
type entryCursor struct {
	input                              cryptobyte.String
	source, target, signers, locations []byte
}

func (c *entryCursor) readPrefixed(value *[]byte) bool {
	var length uint32
	return c.input.ReadUint32(&length) && c.input.ReadBytes(value, int(length))
}

// readEntry reports whether input starts with a complete entry.
func (c *entryCursor) readEntry() bool {
	var flags uint8
	c.source = c.target
	return c.input.ReadUint8(&flags) &&
		(flags&sourceIsPreviousTarget != 0 || c.input.ReadBytes(&c.source, checkpointBytes)) && c.source != nil &&
		c.input.ReadBytes(&c.target, checkpointBytes) &&
		(flags&signersArePrevious != 0 || c.readPrefixed(&c.signers)) &&
		c.readPrefixed(&c.locations)
}

// appendEntries decodes the page in payload, which the entries alias. Unless vote
// is nil, it omits the entries that precede or follow vote.
func appendEntries(entries entryList, payload []byte, vote *rounds) (entryList, error) {
	cursor := entryCursor{input: payload}
	for !cursor.input.Empty() {
		if !cursor.readEntry() {
			return nil, fmt.Errorf("%w: page of %d bytes has an incomplete entry", recordlog.ErrDamaged, len(payload))
		}
		stored := rounds{binary.BigEndian.Uint64(cursor.source), binary.BigEndian.Uint64(cursor.target)}
		if vote != nil && vote.isBefore(stored) {
			break
		}
		if vote == nil || !stored.isBefore(*vote) {
			link := types.Link{Source: decodeCheckpoint(cursor.source), Target: decodeCheckpoint(cursor.target)}
			entries = append(entries, entry{link, cursor.signers, cursor.locations})
		}
	}
	return entries, nil
}
