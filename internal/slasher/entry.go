package slasher

import (
	"encoding/binary"
	"fmt"

	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/recordlog"
	"marlowe.example/marrow/types"
)

// An encoded entry is two checkpoints, each starting with its round, and two
// length-prefixed byte strings.
const (
	checkpointBytes   = 8 + len(types.Hash{})
	lengthPrefixBytes = 4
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

func (e *entry) Code(c *codec.Coder) {
	e.link.Code(c)
	c.Bytes((*[]byte)(&e.signers), types.MaxValidators/8)
	c.Bytes(&e.locations, recordlog.MaxRecordBytes)
}

// entryList is the content of a page. Decoded entries alias their input.
type entryList []entry

func (l *entryList) Code(c *codec.Coder) {
	count := uint8(len(*l))
	c.Uint8(&count)
	if c.IsDecoding() {
		*l = make(entryList, count)
	}
	for index := range *l {
		(*l)[index].Code(c)
	}
}

// appendCandidates decodes only those entries of the encoded entryList in payload
// that neither precede nor follow vote.
func appendCandidates(candidates entryList, payload []byte, vote rounds) (entryList, error) {
	// The first byte is the entry count.
	for offset := 1; offset < len(payload); {
		encoded := sliceFirstEntry(payload[offset:])
		if encoded == nil {
			return nil, fmt.Errorf("%w: page entry at offset %d is truncated", recordlog.ErrDamaged, offset)
		}
		offset += len(encoded)
		stored := rounds{binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint64(encoded[checkpointBytes:])}
		if stored.isBefore(vote) {
			continue
		} else if vote.isBefore(stored) {
			break
		}
		candidates = append(candidates, entry{})
		if err := decodeStored(encoded, &candidates[len(candidates)-1]); err != nil {
			return nil, err
		}
	}
	return candidates, nil
}

// sliceFirstEntry returns the encoded entry at the start of data, or nil if it is truncated.
func sliceFirstEntry(data []byte) []byte {
	end, size := uint64(2*checkpointBytes), uint64(len(data))
	for range 2 {
		if end+lengthPrefixBytes > size {
			return nil
		}
		end += lengthPrefixBytes + uint64(binary.BigEndian.Uint32(data[end:]))
	}
	if end > size {
		return nil
	}
	return data[:end]
}
