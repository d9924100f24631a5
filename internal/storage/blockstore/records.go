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
	// The remaining types are those of a block with a packed batch.
	recordPackedBatch
	recordDictionary
	recordPackedBlock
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

// blockRecord is a block whose body is in other records.
type blockRecord struct {
	header  types.Header
	votes   types.Votes
	batches []batchRef
	// results is not set if the body is pruned, and dictionary only if a batch is packed.
	results, dictionary recordRef
}

// Code defines the layout of recordBlock.
func (r *blockRecord) Code(c *codec.Coder) {
	r.codeFields(c, func(batch *batchRef) { batch.recordRef.Code(c) })
}

func (r *blockRecord) codeFields(c *codec.Coder, codeBatch func(*batchRef)) {
	r.header.Code(c)
	r.votes.Code(c)
	codec.SliceFunc(c, &r.batches, types.MaxBatchesPerBlock, codeBatch)
	r.results.Code(c)
}

func (r *blockRecord) hasPackedBatch() bool {
	return slices.ContainsFunc(r.batches, func(batch batchRef) bool { return batch.isPacked() })
}

// listBodyRefs returns the records that the block needs.
func (r *blockRecord) listBodyRefs() []recordRef {
	refs := []recordRef{r.results}
	for _, batch := range r.batches {
		refs = append(refs, batch.recordRef)
	}
	if r.dictionary.isSet() {
		refs = append(refs, r.dictionary)
	}
	return refs
}

// decode replaces r with a record of either type.
func (r *blockRecord) decode(payload []byte) error {
	if *r = (blockRecord{}); len(payload) > 0 && payload[0] == recordPackedBlock {
		return decodeRecord(payload, recordPackedBlock, (*packedBlockRecord)(r))
	}
	return decodeRecord(payload, recordBlock, r)
}

// packedBlockRecord has the layout of recordPackedBlock.
type packedBlockRecord blockRecord

func (r *packedBlockRecord) Code(c *codec.Coder) {
	(*blockRecord)(r).codeFields(c, func(batch *batchRef) { batch.Code(c) })
	r.dictionary.Code(c)
}

func checkRecordType(payload []byte, recordType byte) error {
	if len(payload) == 0 || payload[0] != recordType {
		return fmt.Errorf("record does not have type %d: %w", recordType, ErrDamaged)
	}
	return nil
}

func decodeRecord(payload []byte, recordType byte, value codec.Value) error {
	if err := checkRecordType(payload, recordType); err != nil {
		return err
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

func (w *recordWriter) appendRecord(recordType byte, parts ...[]byte) recordRef {
	ref := recordRef{file: w.file}
	if w.err == nil {
		ref.location, w.err = w.Append(append([][]byte{{recordType}}, parts...)...)
	}
	return ref
}

func (w *recordWriter) appendPrunedBlock(header *types.Header, votes *types.Votes) recordRef {
	return w.appendRecord(recordBlock, codec.Encode(&blockRecord{header: *header, votes: *votes}))
}
