package blockstore

import (
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// The first byte of a record's payload is its type.
const (
	recordBatch byte = iota + 1
	recordResults
	recordBlock
	// recordFinality is a types.EraProof, with no changes unless it ends an era.
	recordFinality
)

// recordRef locates a record. The zero value refers to none.
type recordRef struct {
	file     fileID
	location recordlog.Location
}

func (r *recordRef) Code(c *codec.Coder) {
	r.file.Code(c)
	r.location.Code(c)
}

func (r *recordRef) isSet() bool { return r.file.kind != 0 }

// BatchRef locates a batch that AppendBatch wrote.
type BatchRef struct{ recordRef }

// blockRecord is a block whose body is in other records.
type blockRecord struct {
	header  types.Header
	votes   types.Votes
	batches []BatchRef
	// results is not set if the body is pruned.
	results recordRef
}

func (r *blockRecord) Code(c *codec.Coder) {
	r.header.Code(c)
	r.votes.Code(c)
	codec.Slice(c, &r.batches, types.MaxBatchesPerBlock)
	r.results.Code(c)
}

// batchRecord decodes without copying.
type batchRecord []byte

func (r *batchRecord) Code(c *codec.Coder) { c.Rest((*[]byte)(r)) }

func decodeRecord(payload []byte, recordType byte, value codec.Value) error {
	if len(payload) == 0 || payload[0] != recordType {
		return fmt.Errorf("record does not have type %d: %w", recordType, ErrDamaged)
	}
	return decodeStored(payload[1:], value)
}

// decodeStored is codec.Decode with an error that matches ErrDamaged.
func decodeStored(payload []byte, value codec.Value) error {
	if err := codec.Decode(payload, value); err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return nil
}

// recordWriter appends typed records to one file. After an error it appends
// nothing more, so callers check err once.
type recordWriter struct {
	*recordlog.Log
	file fileID
	err  error
}

func (w *recordWriter) appendRecord(recordType byte, payload []byte) recordRef {
	ref := recordRef{file: w.file}
	if w.err == nil {
		ref.location, w.err = w.Append([]byte{recordType}, payload)
	}
	return ref
}

// appendBlock writes block, except for its first len(refs) batches.
func (w *recordWriter) appendBlock(block *types.Block, refs []BatchRef) recordRef {
	record := blockRecord{header: block.Header, votes: block.Votes, batches: slices.Clone(refs)}
	for _, batch := range block.Batches[len(refs):] {
		record.batches = append(record.batches, BatchRef{w.appendRecord(recordBatch, batch)})
	}
	record.results = w.appendRecord(recordResults, codec.Encode(&block.Results))
	return w.appendRecord(recordBlock, codec.Encode(&record))
}

func (w *recordWriter) appendPrunedBlock(header *types.Header, votes *types.Votes) recordRef {
	return w.appendRecord(recordBlock, codec.Encode(&blockRecord{header: *header, votes: *votes}))
}
