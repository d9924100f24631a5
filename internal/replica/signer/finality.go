package signer

import "marlowe.example/marrow/types"

// Headers is the part of the block store that the signer reads. The signer checks
// the hash of each header, so a store cannot make it sign on two chains.
type Headers interface {
	// ReadHeldHeader returns the header of the tip or of an unfinalized block.
	ReadHeldHeader(hash types.Hash) (*types.Header, error)
	// ReadHeader returns the finalized header at height.
	ReadHeader(height uint64) (*types.Header, error)
}

// advanceVote applies rule 1 to a vote, and reports whether link may be signed.
func (r *record) advanceVote(headers Headers, link types.Link) bool {
	finalized := r.finalized
	if link.IsFinalizing() {
		header, err := headers.ReadHeldHeader(link.Target.Hash)
		if err != nil || header.Hash() != link.Target.Hash || (finalized != nil && !continuesChain(headers, finalized, header)) {
			return false
		}
		finalized = header
	}
	if !advanceWatermark(&r.voted, link) {
		return false
	}
	r.finalized = finalized
	return true
}

// continuesChain reports whether no finality proof of header can conflict with one
// of previous (claim 2). Beyond MaxConflictDistance it reads no ancestor, so that a
// node votes after a snapshot sync without waiting for its backfill.
func continuesChain(headers Headers, previous, header *types.Header) bool {
	if header.Height < previous.Height || header.ConflictsWith(previous) {
		return false
	}
	if header.Height-previous.Height > types.MaxConflictDistance {
		return true
	}
	for header.Height > previous.Height+1 {
		parent, err := headers.ReadHeldHeader(header.ParentHash)
		if err != nil {
			parent, err = headers.ReadHeader(header.Height - 1)
		}
		if err != nil || parent.Height+1 != header.Height || parent.ConflictsWith(header) {
			return false
		}
		header = parent
	}
	return !header.ConflictsWith(previous)
}
