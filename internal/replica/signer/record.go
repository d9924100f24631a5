package signer

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

const (
	// A record has version 2 until it has an incarnation, so that the previous release can still read it.
	unfencedRecordVersion, fencedRecordVersion = 2, 3
	// versionMarker precedes the version. A version 1 record has neither, and starts
	// with a source round, which is always lower.
	versionMarker = math.MaxUint64
)

// record is the durable state.
type record struct {
	approved, voted types.Link
	// approvalFloor is the lowest source round that may be approved (rule 13.4).
	approvalFloor uint64
	// finalized is the block of the last finalizing vote, or nil.
	finalized *types.Header
	proofs    []byte

	incarnation incarnation
	// suspended, unless nil, is the incarnation whose store has stopped answering.
	suspended *incarnation
}

func (r *record) Code(c *codec.Coder) {
	marker, version := uint64(versionMarker), uint32(unfencedRecordVersion)
	if !r.incarnation.ID.IsZero() || r.incarnation.location == locationUnclaimed {
		version = fencedRecordVersion
	}
	c.Uint64(&marker)
	if c.Uint32(&version); version != unfencedRecordVersion && version != fencedRecordVersion {
		c.Fail(fmt.Errorf("watermarks have version %d, but this release reads versions up to %d", version, fencedRecordVersion))
	}
	r.codeWatermarks(c)
	if version == fencedRecordVersion {
		r.incarnation.Code(c)
		codec.Optional(c, &r.suspended)
	}
	c.Rest(&r.proofs)
}

func (r *record) codeWatermarks(c *codec.Coder) {
	r.approved.Code(c)
	r.voted.Code(c)
	c.Uint64(&r.approvalFloor)
	codec.Optional(c, &r.finalized)
}

// fencedRecord is the part of a record whose changes need a new digest. Proofs do not, because no safety rests on them.
type fencedRecord record

func (r *fencedRecord) Code(c *codec.Coder) {
	(*record)(r).codeWatermarks(c)
	r.incarnation.Identity.Code(c)
	c.Uint8((*uint8)(&r.incarnation.location))
}

type version1Record record

func (r *version1Record) Code(c *codec.Coder) {
	r.approved.Code(c)
	r.voted.Code(c)
	c.Uint64(&r.approvalFloor)
	c.Rest(&r.proofs)
}

// decodeRecord reads any version. Version 1 has no finalized header, so the block of
// its last vote takes that role if the vote is finalizing and headers has the block.
func decodeRecord(encoded []byte, headers Headers) (decoded record, err error) {
	if bytes.HasPrefix(encoded, binary.BigEndian.AppendUint64(nil, versionMarker)) {
		err = codec.Decode(encoded, &decoded)
		return decoded, err
	}
	if err := codec.Decode(encoded, (*version1Record)(&decoded)); err != nil {
		return record{}, err
	}
	decoded.advanceVote(headers, decoded.voted)
	return decoded, nil
}

// replaceApprovalFloor applies rule 13.4. The stored floor and an approval of F are
// both stored with their permit(J), so floor is lower only if the disk has lost that
// permit or its block, or if a conflicting finalized block has displaced it.
// No peer may have it either, and then no leader could propose a
// source that is high enough. Rule 13 is safe without any approval watermark. A source
// below that of the last vote stays forbidden, since the key could not vote for it.
func (r *record) replaceApprovalFloor(floor uint64) {
	r.approvalFloor = floor
	if r.approved.IsFinalizing() {
		r.approved.Source.Round = min(r.approved.Source.Round, max(floor, r.voted.Source.Round))
	}
}
