// Package prover builds, from a node's finalized history, the proofs of rules 26
// and 27: steps that skip eras, and paths in the history tree. It trusts that
// history, and checks no signature.
package prover

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

// Blocks is the part of the block store that proofs cite. Its errors for absent
// data match blockstore.ErrNotFound, and so do those of a Prover.
type Blocks interface {
	Tip() types.Justification
	ReadHeader(height uint64) (*types.Header, error)
	ReadVotes(height uint64) (*types.Votes, error)
	ReadFinalityProof(height uint64) (*types.FinalityProof, error)
	ReadEraProof(era uint64) (*types.EraProof, error)
}

// Config configures a Prover.
type Config struct {
	Genesis *types.Genesis
	Scheme  bls.Scheme
	Blocks  Blocks
	// GetRegistry returns the registry after a recent block. If it is nil, a step
	// ends before a validator that has joined signs.
	GetRegistry func() *ledger.Registry
	// FS and TreePath name the file that caches the history tree. If FS is nil, the
	// cache is in memory.
	FS       vfs.FS
	TreePath string
}

// Prover is safe for concurrent use. Its results are read-only.
type Prover struct {
	Blocks
	config Config
	tree   *historyTree
	sets   *setCache
	// steps has, by era, the step that leads furthest from that era's set.
	steps *lru.Cache[uint64, *types.ProofStep]
	// possessions has, by validator index, the proofs of possession that were read from blocks.
	possessions *lru.Cache[uint64, bls.Signature]
	// possessionSearchHeight is the lowest height at which storePossessions searches again.
	possessionSearchHeight *atomic.Uint64
	// readBlock is nil if Blocks has no bodies.
	readBlock func(height uint64) (*types.Block, error)
}

// New returns a prover. It reads only the file of StoreFrontier.
func New(config Config) *Prover {
	if config.FS == nil {
		config.FS, config.TreePath = vfs.NewMem(), "tree"
	}
	if config.GetRegistry == nil {
		registry := &ledger.Registry{Set: config.Genesis.ValidatorSet()}
		config.GetRegistry = func() *ledger.Registry { return registry }
	}
	p := &Prover{
		Blocks: config.Blocks, config: config, tree: newHistoryTree(config), sets: newSetCache(config),
		steps: newCache[*types.ProofStep](maxCachedSteps), possessions: newCache[bls.Signature](types.MaxValidators),
		possessionSearchHeight: new(atomic.Uint64),
	}
	if bodies, hasBodies := config.Blocks.(bodyReader); hasBodies {
		p.readBlock = bodies.ReadBlock
	}
	p.loadFrontier()
	return p
}

func newCache[T any](capacity int) *lru.Cache[uint64, T] {
	cache, _ := lru.New[uint64, T](capacity) // Only a capacity below 1 fails.
	return cache
}

// IsUpdateDue reports whether UpdateCaches has work. It does no I/O.
func (p *Prover) IsUpdateDue() bool {
	return p.config.GetRegistry().Height>>minStoredLevel > p.tree.storedBlockCount.Load()>>minStoredLevel
}

// UpdateCaches does a bounded part of the work that keeps later proofs fast and complete. Calls must not be concurrent.
func (p *Prover) UpdateCaches() error {
	var failures error
	for _, err := range []error{p.storePossessions(), p.sets.extendAnchors(), p.sets.storeAnchors(), p.tree.storeNodes(p.config.GetRegistry())} {
		// Backfill supplies what is not found.
		if !errors.Is(err, blockstore.ErrNotFound) {
			failures = errors.Join(failures, err)
		}
	}
	return failures
}
