package packedbatch

import (
	"encoding/binary"
	"math"
	"slices"
)

// A stored dictionary has the size of its names, the names with their lengths, and then the
// signers. A signer is a key and the index of its member's name.
const (
	signerBytes = keyBytes + 2
	maxNames    = math.MaxUint16
)

// dictionaryBuilder numbers the names and signers of a block's batches.
type dictionaryBuilder struct {
	nameIndexes, signerIndexes map[string]uint32
	names, signers             []byte
}

func (b *dictionaryBuilder) addName(name []byte) uint32 {
	index, exists := b.nameIndexes[string(name)]
	if !exists {
		index = uint32(len(b.nameIndexes))
		b.nameIndexes[string(name)], b.names = index, append(append(b.names, byte(len(name))), name...)
	}
	return index
}

// addSigner takes a key and the length-prefixed name, as they are in a transaction.
func (b *dictionaryBuilder) addSigner(signer []byte) uint32 {
	index, exists := b.signerIndexes[string(signer)]
	if !exists {
		index = uint32(len(b.signerIndexes))
		b.signerIndexes[string(signer)] = index
		b.signers = append(b.signers, signer[:keyBytes]...)
		b.signers = binary.LittleEndian.AppendUint16(b.signers, uint16(b.addName(signer[keyBytes+1:])))
	}
	return index
}

func (b *dictionaryBuilder) encode() []byte {
	return slices.Concat(binary.AppendUvarint(nil, uint64(len(b.names))), b.names, b.signers)
}

// Dictionary has the keys and member names of one block's packed batches. It is not safe for concurrent use.
type Dictionary struct {
	names, signers []byte
	// nameOffsets has the offset of each name's length.
	nameOffsets []uint32
	// foundMember caches the last result of findMember.
	foundMember dictionaryMember
}

// Load makes d the dictionary that Encoder.EncodeDictionary returned. d then aliases encoded.
func (d *Dictionary) Load(encoded []byte) error {
	fields := input{data: encoded}
	d.names = fields.readBytes(fields.readCount(len(encoded)))
	d.signers, d.nameOffsets, d.foundMember = fields.data, d.nameOffsets[:0], dictionaryMember{}
	offset := 0
	for ; offset < len(d.names); offset += 1 + int(d.names[offset]) {
		d.nameOffsets = append(d.nameOffsets, uint32(offset))
	}
	if fields.isMalformed || offset != len(d.names) || len(d.signers)%signerBytes != 0 {
		*d = Dictionary{}
		return ErrMalformed
	}
	return nil
}

// getName returns the name at index with its length, or nil.
func (d *Dictionary) getName(index uint32) []byte {
	if int(index) >= len(d.nameOffsets) {
		return nil
	}
	name := d.names[d.nameOffsets[index]:]
	return name[:1+int(name[0])]
}

// getSigner returns a nil key and an index of no name if there is no signer at index.
func (d *Dictionary) getSigner(index uint32) (key []byte, nameIndex uint32) {
	if int(index) >= len(d.signers)/signerBytes {
		return nil, math.MaxUint32
	}
	signer := d.signers[int(index)*signerBytes:]
	return signer[:keyBytes], uint32(binary.LittleEndian.Uint16(signer[keyBytes:]))
}

// dictionaryMember has the indexes of a name, and the bounds of its signers'. An absent name has an index of no name.
type dictionaryMember struct {
	name                               string
	nameIndex, firstSigner, lastSigner uint32
}

// findMember requires a name that is not empty.
func (d *Dictionary) findMember(name string) *dictionaryMember {
	m := &d.foundMember
	if name == m.name {
		return m
	}
	*m = dictionaryMember{name: name, firstSigner: math.MaxUint32}
	for int(m.nameIndex) < len(d.nameOffsets) && string(d.getName(m.nameIndex)[1:]) != name {
		m.nameIndex++
	}
	for index := range uint32(len(d.signers) / signerBytes) {
		if _, nameIndex := d.getSigner(index); nameIndex == m.nameIndex {
			m.firstSigner, m.lastSigner = min(m.firstSigner, index), index
		}
	}
	return m
}
