package packedbatch

import (
	"encoding/binary"
	"math/bits"

	"marlowe.example/marrow/types"
)

// Directory describes the items of a packed batch.
type Directory struct {
	dictionary                         *Dictionary
	batchBytes, payloadBytes, rowCount int
	expiryMillis                       int64
	pageChecksums                      []byte
	columns                            [columnCount]column
	// foundRows is a buffer of selectRows.
	foundRows []int
}

// Load makes d the directory in encoded, which the caller has verified. d can then alias encoded.
func (d *Directory) Load(encoded []byte, dictionary *Dictionary) error {
	fields := input{data: addPadding(encoded)}
	d.dictionary, d.batchBytes = dictionary, fields.readCount(types.MaxBatchBytes)
	d.payloadBytes, d.rowCount = fields.readCount(2*d.batchBytes), fields.readCount(d.batchBytes)
	d.expiryMillis = int64(fields.readInteger())
	d.pageChecksums = fields.readBytes(4 * countPages(d.payloadBytes))
	for index := range d.columns {
		c := &d.columns[index]
		c.base, c.width = uint32(fields.readInteger()), uint(fields.readCount(32))
		c.mask, c.data = 1<<c.width-1, fields.readBytes(countColumnBytes(d.rowCount, c.width))
		if fields.isMalformed {
			d.rowCount = 0
			return ErrMalformed
		}
		c.data = c.data[:len(c.data)+wordBytes]
	}
	return nil
}

func (d *Directory) getValue(columnIndex, rowIndex int) uint32 {
	return d.columns[columnIndex].getValue(rowIndex)
}

func (d *Directory) startsTransaction(rowIndex int) bool {
	return d.getValue(columnFlags, rowIndex)&flagFirstItem != 0
}

// Unpack returns the original batch. The caller has verified payload.
func (d *Directory) Unpack(payload []byte) ([]byte, error) {
	u := unpacker{Directory: d, input: input{data: payload}, output: make([]byte, 0, d.batchBytes)}
	if u.appendRows(0, d.rowCount); u.isMalformed || len(u.data) > 0 || len(u.output) != d.batchBytes {
		return nil, ErrMalformed
	}
	return u.output, nil
}

// unpacker appends transactions to output. Its input is the payload of the next rows.
type unpacker struct {
	*Directory
	input
	output []byte
	// approvals is the section of a transaction whose first row is not unpacked.
	approvals []byte
}

// appendRows appends the items from firstRow to endRow, which is exclusive. A transaction of which they
// are only a part gets their count, and without its first row the batch's first expiry and no signature.
func (u *unpacker) appendRows(firstRow, endRow int) {
	for first, end := firstRow, firstRow; first < endRow && !u.isMalformed; first = end {
		for end++; end < endRow && !u.startsTransaction(end); {
			end++
		}
		u.appendTransaction(first, end)
	}
}

var zeroSignature types.Signature

func (u *unpacker) appendTransaction(firstRow, endRow int) {
	flags, fields := u.getValue(columnFlags, firstRow), u.readRow(firstRow)
	expiryMillis, approvals, signature := u.expiryMillis, u.approvals, zeroSignature[:]
	if flags&flagFirstItem != 0 {
		var difference int64
		difference, approvals = fields.readEnvelope(flags)
		expiryMillis, signature = expiryMillis+difference, fields.readBytes(signatureBytes)
	}
	key, nameIndex := u.dictionary.getSigner(u.getValue(columnSigner, firstRow))
	name := u.dictionary.getName(nameIndex)
	output := append(u.output, bits.RotateLeft8(uint8(u.getValue(columnFormat, firstRow)), -formatRotation))
	output = binary.BigEndian.AppendUint64(append(append(output, key...), name...), uint64(expiryMillis))
	output = append(binary.BigEndian.AppendUint16(output, uint16(endRow-firstRow)), approvals...)
	for rowIndex := firstRow; rowIndex < endRow && !u.isMalformed; rowIndex++ {
		if rowIndex > firstRow {
			fields = u.readRow(rowIndex)
		}
		output = u.appendItem(output, &fields, rowIndex, flags)
		u.isMalformed = u.isMalformed || fields.isMalformed || name == nil
	}
	u.output = append(output, signature...)
}

func (u *unpacker) readRow(rowIndex int) input {
	return input{data: u.readBytes(int(u.getValue(columnPayloadBytes, rowIndex)))}
}

// readEnvelope reads the fields of a transaction's first row that precede the signature.
func (i *input) readEnvelope(flags uint32) (expiryDifference int64, approvals []byte) {
	expiryDifference = i.readDifference()
	if flags&flagApprovals != 0 && len(i.data) >= 2 {
		approvals = i.readBytes(2 + int(binary.BigEndian.Uint16(i.data)))
	}
	return expiryDifference, approvals
}

func (i *input) readDifference() int64 {
	zigzag := i.readInteger()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

func (d *Directory) appendItem(output []byte, fields *input, rowIndex int, flags uint32) []byte {
	kind := types.ItemKind(d.getValue(columnKind, rowIndex))
	if flags&flagItemKinds != 0 {
		output = append(output, byte(kind))
	}
	lengthOffset := len(output)
	output = append(append(output, 0), fields.readBytes(int(d.getValue(columnIDTextBytes, rowIndex)))...)
	if suffix := d.getValue(columnIDSuffix, rowIndex); suffix != 0 {
		output = appendSuffix(output, suffix, fields.readBytes(packedSuffixBytes))
	}
	if output[lengthOffset] = byte(len(output) - lengthOffset - 1); !kind.HasTransferFields() {
		return append(output, fields.data...)
	}
	recipient := d.dictionary.getName(d.getValue(columnRecipient, rowIndex))
	fields.isMalformed = fields.isMalformed || recipient == nil
	output = append(binary.BigEndian.AppendUint32(output, d.getValue(columnFromNumber, rowIndex)), recipient...)
	output = binary.BigEndian.AppendUint32(output, d.getValue(columnToNumber, rowIndex))
	output = binary.BigEndian.AppendUint64(output, fields.readInteger())
	output = appendText(output, fields.readBytes(int(d.getValue(columnMemoBytes, rowIndex))))
	termsBytes := kind.MeasureTerms()
	if kind.HasDeadline() {
		output, termsBytes = binary.BigEndian.AppendUint64(output, uint64(d.expiryMillis+fields.readDifference())), termsBytes-deadlineBytes
	}
	if output = append(output, fields.readBytes(termsBytes)...); flags&flagDetails != 0 {
		output = appendText(output, fields.data)
	}
	return output
}

func appendText(output, text []byte) []byte {
	return append(binary.BigEndian.AppendUint16(output, uint16(len(text))), text...)
}
