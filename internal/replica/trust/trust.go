// Package trust implements rule 28: it keeps the node's trusted checkpoint and peer
// list outside the data directory, so that they survive a restore.
package trust

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/storage/checkpointfile"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// After a failed write, writeRetryBlocks separate the attempts, and writeWarningBlocks the warnings.
const writeRetryBlocks, writeWarningBlocks = 4, 1800

// Chain is the node's finalized tip.
type Chain interface {
	Registry() *ledger.Registry
	Subscribe(callback func(*ledger.Finalized))
}

// Headers are the node's stored headers.
type Headers interface {
	ReadHeader(height uint64) (*types.Header, error)
}

// Checkpoint is a finalized block with a HistoryRoot, and what follows it.
type Checkpoint struct {
	Header types.Header
	Set    types.TrustedSet
	// since is verify.Checkpoint.Since.
	since *types.Header
	nodes []ledger.Node
}

// CheckpointStore keeps the checkpoint file current. It is used on the loop only.
type CheckpointStore struct {
	// OnConflict is called once, when a newly finalized block contradicts the checkpoint.
	OnConflict func()

	ctx     *loop.Context
	chain   Chain
	headers Headers
	file    checkpointfile.File
	// ownHeightPrefix is the genesis hash and the transport key, so that a copy of another node's files shows no rollback.
	ownHeightPrefix []byte
	// stored is the content of file, or nil.
	stored *Checkpoint
	// isUnconfirmed says that the node has not yet compared stored with its own block.
	isUnconfirmed bool
	// isOwn says that the node itself has finalized the block of stored.
	isOwn    bool
	conflict error
	// checkedRevision is the registry revision that stored is known to describe, or nil.
	checkedRevision *uint64
	isWriting       bool
	isChecking      bool
	isFileMissing   bool
	writeErr        error

	nextWriteHeight, nextWarningHeight uint64
}

// Open loads the checkpoint in file, if any, and keeps it current. If file.FS is nil,
// the node has no checkpoint. The caller must check GetConflict, and set OnConflict.
func Open(ctx *loop.Context, file checkpointfile.File, chain Chain, headers Headers, transportKey types.PublicKey) (*CheckpointStore, error) {
	s := &CheckpointStore{ctx: ctx, chain: chain, headers: headers, file: file, ownHeightPrefix: slices.Concat(ctx.GenesisHash[:], transportKey[:])}
	if file.FS == nil {
		return s, nil
	}
	chain.Subscribe(s.handleFinalized)
	document, err := s.readDocument()
	if document == nil {
		return s, err
	}
	if s.stored, err = ConvertCheckpoint(ctx.Genesis, document); err != nil {
		return nil, fmt.Errorf("%s: %w", file.Path, err)
	}
	header := &s.stored.Header
	_, ownHash := s.readOwnBlock()
	s.isOwn = ownHash == header.Hash()
	own, err := headers.ReadHeader(header.Height)
	if s.isUnconfirmed = err != nil; err == nil && own.Hash() != header.Hash() {
		s.conflict = s.newConflictError(own)
	} else if tip, err := headers.ReadHeader(chain.Registry().Height); err == nil && s.isOwn && s.FindCheckpointAhead() == nil && tip.ConflictsWith(header) {
		s.conflict = s.newConflictError(tip) // An earlier process has halted at this block.
	}
	if chain.Registry().Height < header.Height {
		ctx.Logger.Info("the node signs nothing until it has synced to its trusted checkpoint", "era", s.stored.Set.Era(), "height", header.Height, "file", file.Path)
	}
	return s, nil
}

func (s *CheckpointStore) newConflictError(own *types.Header) error {
	return fmt.Errorf("block %d (%v) is not on the chain of the trusted checkpoint %s, which has block %d (%v): keep the data directory as evidence, and start with an empty one",
		own.Height, own.Hash(), s.file.Path, s.stored.Header.Height, s.stored.Header.Hash())
}

// GetConflict returns an error that names a stored block which contradicts the checkpoint, or nil.
func (s *CheckpointStore) GetConflict() error { return s.conflict }

// IsCheckpointOwn reports whether the node itself has finalized the checkpoint's block, and was not only given it.
func (s *CheckpointStore) IsCheckpointOwn() bool { return s.isOwn }

// GetHeader returns the checkpoint's read-only block, or nil without one.
func (s *CheckpointStore) GetHeader() *types.Header {
	if s.stored == nil {
		return nil
	}
	return &s.stored.Header
}

// compareWithChain calls OnConflict if tip, or the stored block at the checkpoint's height, contradicts
// the checkpoint. After a snapshot sync past it, that block comes only with the backfill.
func (s *CheckpointStore) compareWithChain(tip *types.Header) bool {
	own := tip
	if s.isUnconfirmed && tip.Height > s.stored.Header.Height+1 {
		if backfilled, err := s.headers.ReadHeader(s.stored.Header.Height); err == nil {
			own = backfilled
		}
	}
	if own.ConflictsWith(&s.stored.Header) {
		s.conflict = s.newConflictError(own)
		s.OnConflict()
		return false
	}
	s.isUnconfirmed = s.isUnconfirmed && own.Height-s.stored.Header.Height > 1
	return true
}

// ConvertCheckpoint validates a checkpoint for the use by a node.
func ConvertCheckpoint(genesis *types.Genesis, document *verify.Checkpoint) (*Checkpoint, error) {
	set, err := document.BuildSet(genesis)
	if err != nil {
		return nil, err
	}
	if document.Header == nil || !document.Header.Rules().HasHistoryRoot {
		return nil, fmt.Errorf("checkpoint of era %d has no header with a history_root: create a new one with 'marrow checkpoint'", document.Era)
	}
	checkpoint := &Checkpoint{Header: *document.Header, Set: set, since: document.Since}
	for _, peer := range document.Peers {
		checkpoint.nodes = append(checkpoint.nodes, ledger.Node(peer))
	}
	return checkpoint, nil
}

// FindCheckpointAhead returns the checkpoint while its era is ahead of the chain's,
// and otherwise nil. Until then the keys of the chain's set may have been withdrawn.
func (s *CheckpointStore) FindCheckpointAhead() *Checkpoint {
	if s.stored != nil && s.stored.Set.Era() > s.chain.Registry().Set.Era() {
		return s.stored
	}
	return nil
}

// ListNodes returns the read-only list of the nodes that may join the mesh, and a
// number that changes with it: the checkpoint's list until the chain has reached it.
func (s *CheckpointStore) ListNodes() (nodes []ledger.Node, revision uint64) {
	registry := s.chain.Registry()
	if s.stored != nil && len(s.stored.nodes) > 0 && s.stored.Header.Height > registry.Height {
		return s.stored.nodes, 0
	}
	return registry.Nodes(), registry.Revision + 1
}

func (s *CheckpointStore) handleFinalized(finalized *ledger.Finalized) {
	header, registry := finalized.Block.Header, finalized.Result.Registry
	if s.conflict != nil || (s.stored != nil && !s.compareWithChain(&header)) {
		return
	}
	if s.isWriting || header.Height < s.nextWriteHeight || (s.checkedRevision != nil && *s.checkedRevision == registry.Revision) || !isSuitable(finalized.Block) {
		return
	}
	if s.stored != nil && header.Height <= s.stored.Header.Height {
		return
	}
	next := &Checkpoint{Header: header, Set: types.TrustedSet{ValidatorSet: registry.Set, Turnover: registry.Turnover}, nodes: registry.Nodes()}
	// A checkpoint that was given, or written by an earlier release, is replaced once the chain has confirmed it.
	if s.checkedRevision = new(registry.Revision); s.stored != nil && !s.isFileMissing && (s.isOwn || s.isUnconfirmed) && s.stored.isEquivalent(next) {
		s.writeErr = nil
		return
	}
	s.isWriting, next.since = true, s.stored.findSince(next)
	s.ctx.RunChecked(loop.LaneSync, func() error {
		if err := s.writeDocument(next.buildDocument(s.ctx.GenesisHash)); err != nil {
			return err
		}
		return s.writeOwnBlock(&header)
	}, func(err error) {
		if s.isWriting, s.writeErr = false, err; err == nil {
			s.stored, s.isOwn, s.isFileMissing = next, true, false
			return
		}
		s.checkedRevision, s.nextWriteHeight = nil, header.Height+writeRetryBlocks
		if header.Height >= s.nextWarningHeight {
			s.nextWarningHeight = header.Height + writeWarningBlocks
			s.ctx.Logger.Warn("cannot update the trusted checkpoint; after a restore, start the node with a recent --checkpoint", "error", err.Error())
		}
	})
}

// CheckFile makes the next suitable block write the file again if it was deleted. Until then GetWriteError fails.
func (s *CheckpointStore) CheckFile() {
	checked := s.stored
	if checked == nil || s.isChecking || s.isFileMissing {
		return
	}
	s.isChecking = true
	s.ctx.RunChecked(loop.LaneSync, func() error {
		_, err := s.file.FS.Stat(s.file.Path)
		return err
	}, func(err error) {
		if s.isChecking = false; errors.Is(err, fs.ErrNotExist) && s.stored == checked && !s.isWriting {
			s.isFileMissing, s.checkedRevision, s.writeErr = true, nil, err
			s.ctx.Logger.Warn("the trusted checkpoint is missing, so the node writes it again", "file", s.file.Path)
		}
	})
}

// GetWriteError returns the failure of the last update of the file, or nil if that is current.
func (s *CheckpointStore) GetWriteError() error { return s.writeErr }

// isSuitable reports whether the quorum that voted on block had finalized its parent
// and votes on its child. That quorum can then lead a node into the checkpoint's era
// without the node's votes, even if nobody else knows that block is final.
func isSuitable(block *types.Block) bool {
	parent := types.Justification{Certificates: block.Votes.Certificates}
	return block.Header.Rules().HasHistoryRoot && !block.Header.EndsEra && parent.IsFinal()
}

// findSince returns the earliest header of c after which the validators of next have voted in an earlier era, or nil.
// c may be nil. Releases without incarnations refuse a checkpoint with that header.
func (c *Checkpoint) findSince(next *Checkpoint) *types.Header {
	if c == nil || !next.Header.Rules().HasIncarnations || c.Set.Turnover != next.Set.Turnover ||
		!slices.Equal(c.Set.Validators(), next.Set.Validators()) {
		return nil
	}
	if c.since == nil && c.Set.Era() < next.Set.Era() {
		return &c.Header
	}
	return c.since
}

func (c *Checkpoint) isEquivalent(other *Checkpoint) bool {
	return c.Set.Hash() == other.Set.Hash() && slices.EqualFunc(c.nodes, other.nodes, func(left, right ledger.Node) bool {
		return left.ID == right.ID && left.TransportKey == right.TransportKey && slices.Equal(left.Addresses, right.Addresses)
	})
}

func (c *Checkpoint) buildDocument(genesisHash types.Hash) *verify.Checkpoint {
	document := &verify.Checkpoint{
		GenesisHash: genesisHash, Era: c.Set.Era(), Header: &c.Header, Validators: c.Set.Validators(), Since: c.since,
	}
	for _, node := range c.nodes {
		document.Peers = append(document.Peers, verify.Peer(node))
	}
	return document
}
