// Package trust implements rule 28: it keeps the node's trusted checkpoint and peer
// list outside the data directory, so that they survive a restore.
package trust

import (
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/storage/checkpointfile"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// writeRetryBlocks paces the attempts, and the warnings, after a failed write.
const writeRetryBlocks = 1800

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

// Keeper is used on the loop only.
type Keeper struct {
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
	nextWriteHeight uint64
	isWriting       bool
}

// Open loads the checkpoint in file, if any, and keeps it current. If file.FS is nil,
// the node has no checkpoint. The caller must check GetConflict, and set OnConflict.
func Open(ctx *loop.Context, file checkpointfile.File, chain Chain, headers Headers, transportKey types.PublicKey) (*Keeper, error) {
	k := &Keeper{ctx: ctx, chain: chain, headers: headers, file: file, ownHeightPrefix: slices.Concat(ctx.GenesisHash[:], transportKey[:])}
	if file.FS == nil {
		return k, nil
	}
	chain.Subscribe(k.handleFinalized)
	document, err := k.readDocument()
	if document == nil {
		return k, err
	}
	if k.stored, err = ConvertCheckpoint(ctx.Genesis, document); err != nil {
		return nil, fmt.Errorf("%s: %w", file.Path, err)
	}
	header := &k.stored.Header
	_, ownHash := k.readOwnBlock()
	k.isOwn = ownHash == header.Hash()
	own, err := headers.ReadHeader(header.Height)
	if k.isUnconfirmed = err != nil; err == nil && own.Hash() != header.Hash() {
		k.conflict = k.newConflictError(own)
	} else if tip, err := headers.ReadHeader(chain.Registry().Height); err == nil && k.isOwn && k.FindCheckpointAhead() == nil && tip.ConflictsWith(header) {
		k.conflict = k.newConflictError(tip) // An earlier process has halted at this block.
	}
	if chain.Registry().Height < header.Height {
		ctx.Logger.Info("the node signs nothing until it has synced to its trusted checkpoint", "era", k.stored.Set.Era(), "height", header.Height, "file", file.Path)
	}
	return k, nil
}

func (k *Keeper) newConflictError(own *types.Header) error {
	return fmt.Errorf("block %d (%v) is not on the chain of the trusted checkpoint %s, which has block %d (%v): keep the data directory as evidence, and start with an empty one",
		own.Height, own.Hash(), k.file.Path, k.stored.Header.Height, k.stored.Header.Hash())
}

// GetConflict returns an error that names a stored block which contradicts the checkpoint, or nil.
func (k *Keeper) GetConflict() error { return k.conflict }

// IsCheckpointOwn reports whether the node itself has finalized the checkpoint's block, and was not only given it.
func (k *Keeper) IsCheckpointOwn() bool { return k.isOwn }

// GetHeader returns the checkpoint's read-only block, or nil without one.
func (k *Keeper) GetHeader() *types.Header {
	if k.stored == nil {
		return nil
	}
	return &k.stored.Header
}

// compareWithChain calls OnConflict if tip, or the stored block at the checkpoint's height, contradicts
// the checkpoint. After a snapshot sync past it, that block comes only with the backfill.
func (k *Keeper) compareWithChain(tip *types.Header) bool {
	own := tip
	if k.isUnconfirmed && tip.Height > k.stored.Header.Height+1 {
		if backfilled, err := k.headers.ReadHeader(k.stored.Header.Height); err == nil {
			own = backfilled
		}
	}
	if own.ConflictsWith(&k.stored.Header) {
		k.conflict = k.newConflictError(own)
		k.OnConflict()
		return false
	}
	k.isUnconfirmed = k.isUnconfirmed && own.Height-k.stored.Header.Height > 1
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
func (k *Keeper) FindCheckpointAhead() *Checkpoint {
	if k.stored != nil && k.stored.Set.Era() > k.chain.Registry().Set.Era() {
		return k.stored
	}
	return nil
}

// ListNodes returns the read-only list of the nodes that may join the mesh, and a
// number that changes with it: the checkpoint's list until the chain has reached it.
func (k *Keeper) ListNodes() (nodes []ledger.Node, revision uint64) {
	registry := k.chain.Registry()
	if k.stored != nil && len(k.stored.nodes) > 0 && k.stored.Header.Height > registry.Height {
		return k.stored.nodes, 0
	}
	return registry.Nodes(), registry.Revision + 1
}

func (k *Keeper) handleFinalized(finalized *ledger.Finalized) {
	header, registry := finalized.Block.Header, finalized.Result.Registry
	if k.conflict != nil || (k.stored != nil && !k.compareWithChain(&header)) {
		return
	}
	if k.isWriting || header.Height < k.nextWriteHeight || (k.checkedRevision != nil && *k.checkedRevision == registry.Revision) || !isSuitable(finalized.Block) {
		return
	}
	if k.stored != nil && header.Height <= k.stored.Header.Height {
		return
	}
	next := &Checkpoint{Header: header, Set: types.TrustedSet{ValidatorSet: registry.Set, Turnover: registry.Turnover}, nodes: registry.Nodes()}
	// A checkpoint that was given, or written by an earlier release, is replaced once the chain has confirmed it.
	if k.checkedRevision = new(registry.Revision); k.stored != nil && (k.isOwn || k.isUnconfirmed) && k.stored.isEquivalent(next) {
		return
	}
	k.isWriting, next.since = true, k.stored.findSince(next)
	k.ctx.RunChecked(loop.LaneSync, func() error {
		if err := k.writeDocument(next.buildDocument(k.ctx.GenesisHash)); err != nil {
			return err
		}
		return k.writeOwnBlock(&header)
	}, func(err error) {
		if k.isWriting = false; err == nil {
			k.stored, k.isOwn = next, true
			return
		}
		k.checkedRevision, k.nextWriteHeight = nil, header.Height+writeRetryBlocks
		k.ctx.Logger.Warn("cannot update the trusted checkpoint; after a restore, start the node with a recent --checkpoint", "error", err.Error())
	})
}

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
