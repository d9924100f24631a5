package packedbatch

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"marlowe.example/marrow/types"
)

// Encoder packs the batches of one block. The zero value is ready.
type Encoder struct{ dictionary dictionaryBuilder }

// EncodeDictionary returns the dictionary of all earlier results of Pack.
func (e *Encoder) EncodeDictionary() []byte { return e.dictionary.encode() }

// Packed is a packed batch in reusable memory.
type Packed struct {
	Directory, Payload []byte
	rows               []row
	// expiryMillis is that of the first transaction, from which the others differ.
	expiryMillis int64
}

var packedPool = sync.Pool{New: func() any { return new(Packed) }}

// Release ends the use of p's memory.
func (p *Packed) Release() { packedPool.Put(p) }

// Pack returns nil unless batch is a sequence of at least one complete transaction. It validates no field.
func (e *Encoder) Pack(batch []byte) *Packed {
	if e.dictionary.nameIndexes == nil {
		e.dictionary = dictionaryBuilder{nameIndexes: map[string]uint32{}, signerIndexes: map[string]uint32{}}
	}
	p := packedPool.Get().(*Packed)
	p.Payload, p.rows = p.Payload[:0], p.rows[:0]
	var raw types.RawTransaction
	var err error
	isValid := len(batch) > 0 && len(batch) <= types.MaxBatchBytes
	for rest := batch; isValid && len(rest) > 0; {
		rest, err = raw.ParseValidated(rest)
		isValid = err == nil && raw.ItemCount > 0 && p.addTransaction(&raw, &e.dictionary)
	}
	if !isValid || len(e.dictionary.nameIndexes) > maxNames {
		p.Release()
		return nil
	}
	p.writeDirectory(len(batch))
	return p
}

func selectFlag(flag uint32, isSet bool) uint32 {
	if isSet {
		return flag
	}
	return 0
}

// addTransaction returns false for an item of a kind that the format lacks.
func (p *Packed) addTransaction(raw *types.RawTransaction, dictionary *dictionaryBuilder) bool {
	const expiryAndCountBytes = 8 + 2
	signer := raw.Bytes[1:][:keyBytes+1+len(raw.Member)]
	shared := row{
		columnFlags: flagFirstItem | selectFlag(flagDetails, raw.HasDetails) |
			selectFlag(flagApprovals, raw.HasApprovals()) | selectFlag(flagItemKinds, raw.HasItemKinds),
		columnFormat: uint32(bits.RotateLeft8(raw.Bytes[0], formatRotation)),
		columnSigner: dictionary.addSigner(signer),
	}
	if len(p.rows) == 0 {
		p.expiryMillis = raw.Expiry.UnixMilli()
	}
	start := len(p.Payload)
	payload := binary.AppendVarint(p.Payload, raw.Expiry.UnixMilli()-p.expiryMillis)
	if approvals := raw.Bytes[1+len(signer)+expiryAndCountBytes:]; raw.HasApprovals() {
		payload = append(payload, approvals[:2+int(binary.BigEndian.Uint16(approvals))]...)
	}
	payload = append(payload, raw.Signature()[:]...)
	for _, item := range raw.Items() {
		p.rows = append(p.rows, shared)
		added := &p.rows[len(p.rows)-1]
		var textBytes int
		payload, added[columnIDSuffix], textBytes = appendPackedID(payload, item.ID)
		added[columnKind], added[columnIDTextBytes] = uint32(item.Kind), uint32(textBytes)
		switch {
		case item.Kind.HasTransferFields():
			added[columnFromNumber], added[columnToNumber] = item.FromNumber, item.ToNumber
			added[columnRecipient], added[columnMemoBytes] = dictionary.addName(item.ToMember), uint32(len(item.Memo()))
			if payload = append(binary.AppendUvarint(payload, item.Amount), item.Memo()...); item.Kind != types.ItemTransfer {
				payload = p.appendTerms(payload, item.Kind, item.Terms)
			}
			payload = append(payload, item.Details()...)
		case item.Kind == types.ItemOperation:
			payload = append(payload, item.Bytes[1+len(item.ID):]...)
		case item.Kind != types.ItemSecondaryID:
			return false
		}
		added[columnPayloadBytes], start = uint32(len(payload)-start), len(payload)
		shared[columnFlags] &^= flagFirstItem
	}
	p.Payload = payload
	return true
}

func (p *Packed) appendTerms(payload []byte, kind types.ItemKind, terms types.Terms) []byte {
	var buffer [2 * deadlineBytes]byte
	encoded := kind.AppendTerms(buffer[:0], terms)
	if kind.HasDeadline() {
		payload, encoded = binary.AppendVarint(payload, int64(terms.Deadline)-p.expiryMillis), encoded[deadlineBytes:]
	}
	return append(payload, encoded...)
}

// writeDirectory writes the sizes, the first expiry, the checksums of the pages, and the columns.
func (p *Packed) writeDirectory(batchBytes int) {
	output := p.Directory[:0]
	for _, field := range [...]int64{int64(batchBytes), int64(len(p.Payload)), int64(len(p.rows)), p.expiryMillis} {
		output = binary.AppendUvarint(output, uint64(field))
	}
	for page := range slices.Chunk(p.Payload, pageBytes) {
		output = binary.LittleEndian.AppendUint32(output, ComputeChecksum(page))
	}
	low, high := p.rows[0], p.rows[0]
	for index := range p.rows {
		for columnIndex, value := range &p.rows[index] {
			low[columnIndex], high[columnIndex] = min(low[columnIndex], value), max(high[columnIndex], value)
		}
	}
	for columnIndex := range columnCount {
		output = appendColumn(output, p.rows, columnIndex, low[columnIndex], high[columnIndex])
	}
	p.Directory = output
}
