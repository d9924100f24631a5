package blockstore

import (
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/packedbatch"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// batchRef locates a batch. Its directory's checksum lets a read verify a part of the record.
type batchRef struct {
	recordRef
	// directoryBytes is 0 for a batch that is not packed.
	directoryBytes, directoryChecksum uint32
}

func (r *batchRef) Code(c *codec.Coder) {
	r.recordRef.Code(c)
	c.Uint32(&r.directoryBytes)
	c.Uint32(&r.directoryChecksum)
}

func (r *batchRef) isPacked() bool { return r.directoryBytes > 0 }

// locateDirectory returns the offset in the file of a packed batch's directory, which its payload follows.
func (r *batchRef) locateDirectory() int64 {
	const typeBytes = 1
	return int64(r.location.Offset) + recordlog.FrameBytes + typeBytes
}

// PendingBody has the written batches of a block that is still arriving. The zero value is empty.
type PendingBody struct {
	encoder    packedbatch.Encoder
	batches    []batchRef
	batchSizes []int
}

// isPrefixOf compares only the sizes of the batches.
func (b *PendingBody) isPrefixOf(block *types.Block) bool {
	for index, sizeBytes := range b.batchSizes {
		if index >= len(block.Batches) || sizeBytes != len(block.Batches[index]) {
			return false
		}
	}
	return true
}

// appendBatch takes the result of body.encoder for batch, and releases it.
func (w *recordWriter) appendBatch(body *PendingBody, batch []byte, packed *packedbatch.Packed) {
	var ref batchRef
	if packed == nil {
		ref.recordRef = w.appendRecord(recordBatch, batch)
	} else {
		ref.recordRef = w.appendRecord(recordPackedBatch, packed.Directory, packed.Payload)
		ref.directoryBytes = uint32(len(packed.Directory))
		ref.directoryChecksum = packedbatch.ComputeChecksum(packed.Directory)
		packed.Release()
	}
	body.batches, body.batchSizes = append(body.batches, ref), append(body.batchSizes, len(batch))
}

// appendBlock writes block, except for the batches that body has.
func (w *recordWriter) appendBlock(block *types.Block, body *PendingBody) recordRef {
	for _, batch := range block.Batches[len(body.batches):] {
		w.appendBatch(body, batch, body.encoder.Pack(batch))
	}
	record := blockRecord{header: block.Header, votes: block.Votes, batches: body.batches}
	record.results = w.appendRecord(recordResults, codec.Encode(&block.Results))
	if !record.hasPackedBatch() {
		return w.appendRecord(recordBlock, codec.Encode(&record))
	}
	record.dictionary = w.appendRecord(recordDictionary, body.encoder.EncodeDictionary())
	return w.appendRecord(recordPackedBlock, codec.Encode((*packedBlockRecord)(&record)))
}
