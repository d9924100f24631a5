package types

import (
	"crypto/sha256"
	"errors"

	"marlowe.example/marrow/internal/base/codec"
)

// Limits of the block format. Genesis sets lower limits on transactions.
const (
	MaxEvidencePerBlock   = 128
	MaxStrayVotesPerBlock = 32
	MaxLateVotesPerBlock  = 8
	// MaxCertificatesPerBlock bounds how often one block is justified again.
	MaxCertificatesPerBlock = 1024
	MaxBatchesPerBlock      = 4096
	// MaxBatchBytes leaves capacity for the largest single transaction.
	MaxBatchBytes = 1 << 20
)

// Header identifies a block and commits to all of it.
type Header struct {
	// Version is zero in a header of protocol version 1, which has no such field.
	// Use Rules to read it and SetVersion to write it.
	Version ProtocolVersion `json:"version,omitzero"`
	Height  uint64          `json:"height"`
	// Slot s ends s slot durations after genesis. That is the block's time.
	Slot uint64 `json:"slot"`
	// View is the view in which the block was first proposed.
	View       View `json:"view,string"`
	ParentHash Hash `json:"parent_hash"`
	// SourceRound is the round of the parent's checkpoint that it extends.
	SourceRound      uint64 `json:"source_round,string"`
	ParentStateRoot  Hash   `json:"parent_state_root"`
	VotesHash        Hash   `json:"votes_hash"`
	TransactionsHash Hash   `json:"transactions_hash"`
	ResultsHash      Hash   `json:"results_hash"`
	// OutcomeRoot is the root of a Merkle tree with OutcomeCount leaves.
	OutcomeRoot  Hash   `json:"outcome_root"`
	OutcomeCount uint32 `json:"outcome_count"`
	EndsEra      bool   `json:"ends_era"`
	// NextSetHash commits to the validator set that votes on the block's child.
	NextSetHash Hash `json:"next_set_hash"`
	// KeysHash commits to the RegisteredKeys after the block.
	KeysHash Hash `json:"keys_hash"`
	// HistoryRoot commits to the hashes of all earlier blocks, if Rules.HasHistoryRoot.
	HistoryRoot Hash `json:"history_root,omitzero"`
	// Turnover sums ValidatorSet.MeasureTurnover over all eras that have ended with
	// this block or earlier, if Rules.HasHistoryRoot. Use NextTurnover to read it.
	Turnover uint64 `json:"turnover,omitzero,string"`
	// AnchorHeight is the height of the last block that is in an earlier era or lacks
	// this field, if Rules.HasHistoryRoot.
	AnchorHeight uint64 `json:"anchor_height,omitzero"`
}

// Rules returns the rules under which the block is valid.
func (h *Header) Rules() *Rules { return h.Version.Rules() }

// SetVersion makes h a header of version.
func (h *Header) SetVersion(version ProtocolVersion) {
	h.Version = 0
	if version.Rules().HasVersionField {
		h.Version = version
	}
}

// Code defines the binary layout. A header of version 1 has no Version, ends with
// KeysHash, and starts with the zero high byte of Height.
func (h *Header) Code(c *codec.Coder) {
	// A field added to a header of version 1 must change its hash.
	isVersioned := h.Version != 0 || h.HistoryRoot != Hash{} || h.Turnover != 0 || h.AnchorHeight != 0
	if c.IsDecoding() {
		*h, isVersioned = Header{}, c.PeekUint8() != 0
	}
	if isVersioned {
		h.Version.Code(c)
	}
	c.Uint64(&h.Height)
	c.Uint64(&h.Slot)
	h.View.Code(c)
	h.ParentHash.Code(c)
	c.Uint64(&h.SourceRound)
	h.ParentStateRoot.Code(c)
	h.VotesHash.Code(c)
	h.TransactionsHash.Code(c)
	h.ResultsHash.Code(c)
	h.OutcomeRoot.Code(c)
	c.Uint32(&h.OutcomeCount)
	c.Bool(&h.EndsEra)
	h.NextSetHash.Code(c)
	h.KeysHash.Code(c)
	if isVersioned {
		h.HistoryRoot.Code(c)
		c.Uint64(&h.Turnover)
		c.Uint64(&h.AnchorHeight)
	}
}

// Hash returns the block hash.
func (h *Header) Hash() Hash { return HashInDomain("header", h) }

// Era returns the era whose validators vote on the block.
func (h *Header) Era() uint64 { return h.View.Era() }

// Votes is the part of a block that records votes and offenses.
type Votes struct {
	// Certificates are those of the parent's Justification.
	Certificates []Aggregate `json:"certificates"`
	// Evidence executes before the block's transactions.
	Evidence []Evidence `json:"evidence"`
	// StrayVotes are valid votes for links with no known permit.
	StrayVotes []Aggregate `json:"stray_votes"`
	// LateVotes are further votes for the links of Certificates.
	LateVotes []Aggregate `json:"late_votes"`
}

// Code defines the binary layout.
func (v *Votes) Code(c *codec.Coder) {
	codec.Slice(c, &v.Certificates, MaxCertificatesPerBlock)
	codec.Slice(c, &v.Evidence, MaxEvidencePerBlock)
	codec.Slice(c, &v.StrayVotes, MaxStrayVotesPerBlock)
	codec.Slice(c, &v.LateVotes, MaxLateVotesPerBlock)
}

// Hash returns the header's VotesHash.
func (v *Votes) Hash() Hash { return HashInDomain("votes", v) }

// ExtendTransactionsHash returns the TransactionsHash after one more batch. The
// hash of no batches is zero.
func ExtendTransactionsHash(previous Hash, batch []byte) Hash {
	return ExtendTransactionsHashWithDigest(previous, sha256.Sum256(batch))
}

// ExtendTransactionsHashWithDigest is ExtendTransactionsHash given the batch's SHA-256.
func ExtendTransactionsHashWithDigest(previous, batchHash Hash) Hash {
	return HashInDomain("transactions", &previous, &batchHash)
}

// Block is a header with everything that it commits to.
type Block struct {
	Header Header
	Votes  Votes
	// Batches hold concatenated encoded transactions, one batch per segment.
	Batches [][]byte
	// Results let a node serve a block's history without executing it.
	Results Results
}

// Code defines the binary layout.
func (b *Block) Code(c *codec.Coder) {
	b.Header.Code(c)
	b.Votes.Code(c)
	c.Reserve(b.CountBatchBytes() + len(b.Results.Outcomes))
	codec.SliceFunc(c, &b.Batches, MaxBatchesPerBlock, func(batch *[]byte) { c.Bytes(batch, MaxBatchBytes) })
	b.Results.Code(c)
}

// CheckBody reports whether the votes, batches and results match the header.
func (b *Block) CheckBody() error {
	var transactionsHash Hash
	for _, batch := range b.Batches {
		transactionsHash = ExtendTransactionsHash(transactionsHash, batch)
	}
	if transactionsHash != b.Header.TransactionsHash || b.Votes.Hash() != b.Header.VotesHash || b.Results.Hash() != b.Header.ResultsHash {
		return errors.New("block body does not match its header")
	}
	return nil
}

// CountBatchBytes returns the size of the block's transactions.
func (b *Block) CountBatchBytes() (sizeBytes int) {
	for _, batch := range b.Batches {
		sizeBytes += len(batch)
	}
	return sizeBytes
}
