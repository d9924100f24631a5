package compression

import (
	"encoding/binary"
	"errors"
	"fmt"

	"marlowe.example/marrow/internal/base/cacheline"
	"marlowe.example/marrow/internal/base/uuidtext"
	"marlowe.example/marrow/types"
)

// MaxBytes bounds the decompressed size of a frame.
const MaxBytes = types.MaxBatchBytes

var errMalformedFrame = errors.New("compressed frame is malformed, or does not have its declared size")

// decoder checks only the frame's own syntax, not that of the transactions. Once isMalformed
// is set, no input remains.
type decoder struct {
	*Dictionary
	input, output []byte
	// Offsets replace subslices, whose assignment needs a write barrier.
	inputOffset, sizeBytes int
	previous               previousFields[span]
	isMalformed            bool
}

// span locates a text in the output.
type span struct{ start, end int }

// DecompressFrame reverses AppendFrame.
func (d *Dictionary) DecompressFrame(frame []byte) ([]byte, error) {
	r := decoder{Dictionary: d, input: frame}
	sizeBytes := r.readInteger()
	if sizeBytes > MaxBytes {
		return nil, fmt.Errorf("compressed frame declares %d bytes, the limit is %d", sizeBytes, MaxBytes)
	}
	r.output, r.sizeBytes = make([]byte, 0, sizeBytes), int(sizeBytes)
	if len(d.content) < 2*r.sizeBytes {
		cacheline.PrefetchSlice(d.offsets)
		cacheline.PrefetchSlice(d.content)
	}
	cacheline.PrefetchSlice(frame)
	for r.canContinue() {
		if tag := r.readInteger(); tag == literalTag {
			r.copyBytes(r.readInteger())
		} else {
			r.decodeTransaction((tag-1)/2, tag%2 == 0)
		}
	}
	if r.isMalformed || r.inputOffset < len(frame) || len(r.output) != r.sizeBytes {
		return nil, errMalformedFrame
	}
	return r.output, nil
}

func (d *decoder) canContinue() bool {
	return d.inputOffset < len(d.input) && len(d.output) < d.sizeBytes
}

func (d *decoder) markMalformed() { d.inputOffset, d.isMalformed = len(d.input), true }

func (d *decoder) decodeTransaction(signerIndex uint64, hasDetails bool) {
	format, expiryDifference, itemCount := d.readInteger(), d.readInteger(), d.readInteger()
	d.previous.expiryMillis += decodeZigzag(expiryDifference)
	hasKinds, hasMixedKinds := types.HasItemKinds(byte(format)&^mixedKindsFlag), format&mixedKindsFlag != 0
	output := append(append(d.output, byte(format)&^mixedKindsFlag), d.getSigner(signerIndex)...)
	d.output = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(output, uint64(d.previous.expiryMillis)), uint16(itemCount))
	for ; itemCount > 0 && d.canContinue(); itemCount-- {
		kind := types.ItemTransfer
		if hasMixedKinds {
			if kind = types.ItemKind(d.readInteger()); (kind ^ derivedIDFlag).IsResolution() {
				d.decodeDerivedResolution(kind^derivedIDFlag, hasDetails)
				continue
			}
		}
		if hasKinds {
			d.output = append(d.output, byte(kind))
		}
		if kind == types.ItemSecondaryID {
			d.decodeID(&d.previous.secondaryID, 1)
			continue
		}
		d.decodeID(&d.previous.id, 1)
		d.decodeFields(kind, hasDetails)
	}
	d.copyBytes(uint64(len(types.Signature{})))
}

// decodeFields decodes what follows an item's ID. It returns the recipient's name after its length, or nil.
func (d *decoder) decodeFields(kind types.ItemKind, hasDetails bool) (recipient []byte) {
	fromNumber, signer, toNumber, amount := d.readInteger(), d.getSigner(d.readInteger()), d.readInteger(), d.readInteger()
	recipient = signer[min(keyBytes, len(signer)):]
	output := append(binary.BigEndian.AppendUint32(d.output, uint32(fromNumber)), recipient...)
	d.output = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(output, uint32(toNumber)), amount)
	if kind == types.ItemTransfer {
		d.decodeText(&d.previous.memo, 2)
	} else {
		d.decodeMemoAndTerms(kind)
	}
	if hasDetails {
		d.decodeText(&d.previous.details, 2)
	}
	return recipient
}

// decodeDerivedResolution reserves the bytes of the ID, and fills it in once the fields have named the payment.
func (d *decoder) decodeDerivedResolution(kind types.ItemKind, hasDetails bool) {
	idBytes, idOffset := kind.MeasureFirstDerivedID(), len(d.output)+2
	d.output = append(append(d.output, byte(kind), byte(idBytes)), make([]byte, idBytes)...)
	if recipient := d.decodeFields(kind, hasDetails); !d.isMalformed {
		kind.AppendDerivedID(d.output[:idOffset], recipient[1:], d.output[d.previous.memo.start:d.previous.memo.end], 1)
	}
}

func decodeZigzag(value uint64) int64 { return int64(value>>1) ^ -int64(value&1) }

func (d *decoder) decodeMemoAndTerms(kind types.ItemKind) {
	if hasPaymentID(kind) {
		d.decodeID(&d.previous.memo, 2)
	} else {
		d.decodeText(&d.previous.memo, 2)
	}
	if kind.HasDeadline() {
		d.output = binary.BigEndian.AppendUint64(d.output, uint64(d.previous.expiryMillis+decodeZigzag(d.readInteger())))
	}
	if kind == types.ItemQueued {
		d.output = append(d.output, byte(d.readInteger()))
	}
	if kind.HasReasonCode() {
		d.copyBytes(uint64(len(types.ReasonCode{})))
	}
}

func (d *decoder) getSigner(index uint64) []byte {
	if index >= uint64(len(d.offsets)-1) {
		d.markMalformed()
		return nil
	}
	return d.content[d.offsets[index]:d.offsets[index+1]]
}

func (d *decoder) readInteger() uint64 {
	// Most integers have one or two bytes, and a branch on which would be unpredictable.
	if input := d.input[d.inputOffset:]; len(input) >= 2 && input[0]&input[1] < 0x80 {
		hasSecond := uint64(input[0] >> 7)
		d.inputOffset += 1 + int(hasSecond)
		return uint64(input[0]&0x7f) | uint64(input[1])<<7&-hasSecond
	}
	value, length := binary.Uvarint(d.input[d.inputOffset:])
	if d.inputOffset += length; length <= 0 {
		d.markMalformed()
	}
	return value
}

func (d *decoder) copyBytes(length uint64) {
	if length > uint64(len(d.input)-d.inputOffset) {
		d.markMalformed()
		return
	}
	d.output = append(d.output, d.input[d.inputOffset:][:length]...)
	d.inputOffset += int(length)
}

// decodeID is decodeText for an ID, which may be a packed UUID.
func (d *decoder) decodeID(previous *span, lengthBytes int) {
	input := d.input[d.inputOffset:]
	if len(input) <= uuidBytes || input[0] != uuidTag {
		d.decodeText(previous, lengthBytes)
		return
	}
	if lengthBytes == 2 {
		d.output = append(d.output, 0)
	}
	d.output = uuidtext.Append(append(d.output, uuidTextBytes), (*[uuidBytes]byte)(input[1:]), 0)
	d.inputOffset += 1 + uuidBytes
	*previous = span{len(d.output) - uuidTextBytes, len(d.output)}
}

// decodeText writes a text after its length, which takes lengthBytes, 1 or 2. It replaces *previous with the text.
func (d *decoder) decodeText(previous *span, lengthBytes int) {
	var prefixBytes, suffixBytes uint64
	reference, referenceBytes := d.output[previous.start:previous.end], uint64(previous.end-previous.start)
	if referenceBytes > 0 {
		prefixBytes, suffixBytes = d.readInteger(), d.readInteger()
	}
	if prefixBytes > referenceBytes || suffixBytes > referenceBytes-prefixBytes {
		d.markMalformed()
		return
	}
	restBytes := d.readInteger()
	textBytes := prefixBytes + restBytes + suffixBytes
	if lengthBytes == 2 {
		d.output = append(d.output, byte(textBytes>>8))
	}
	d.output = append(d.output, byte(textBytes))
	start := len(d.output)
	if textBytes > 0 {
		d.output = append(d.output, reference[:prefixBytes]...)
		d.copyBytes(restBytes)
		d.output = append(d.output, reference[referenceBytes-suffixBytes:]...)
	}
	*previous = span{start, len(d.output)}
}
