package successor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/audit"
	"marlowe.example/marrow/internal/operator/rollback"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/storage/archive"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/prover"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// Source is the finalized history of one home. It never writes, and reads no key.
type Source struct {
	audit.Auditor
	home  *home.Home
	store *blockstore.View
	// archive is nil if the home has none.
	archive *archive.Archive
	// getProver returns a prover of the headers that the home has on its disk.
	getProver func() *prover.Prover
	// hasReceiptTip is set if ApplyReceipt has raised the tip, which then has only its finalizing certificate.
	hasReceiptTip bool

	// ReadBranches sets the remaining fields.

	// keys are those at the tip of a branch that includes the source. They are nil without one.
	keys types.RegisteredKeys
	// commonHeight is that of the source's last block that the successor includes, or above its tip.
	commonHeight uint64
	// fallbacks supply the blocks that the source shares with them, if it cannot read its own copy.
	fallbacks []*Source
}

// OpenSource opens the home of a stopped node.
func OpenSource(directory string, scheme bls.Scheme) (s *Source, err error) {
	h := &home.Home{Directory: directory}
	if h.Genesis, err = home.ReadGenesis(h.ResolvePath(home.GenesisFile)); err != nil {
		return nil, err
	}
	if h.Config, err = home.ReadConfig(directory); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	s = &Source{Auditor: audit.Auditor{FS: vfs.Default, Genesis: h.Genesis, GenesisFiles: os.DirFS(directory), Scheme: scheme}, home: h}
	if s.archive, err = h.OpenArchive(vfs.Default); err != nil {
		return nil, err
	}
	s.store, err = s.OpenHistory(filepath.Join(h.DataDirectory(), replica.BlocksDirectory))
	s.getProver = sync.OnceValue(func() *prover.Prover {
		proofs := prover.New(prover.Config{Genesis: h.Genesis, Scheme: scheme, Blocks: s.store.Store})
		_, _ = proofs.ReadHistory(s.GetTipHeight()) // It fills the tree's cache. A path reports what is missing.
		return proofs
	})
	return s, err
}

// ShareHeaders lets each of sources read its pruned headers from another that has them, before it asks a node.
func ShareHeaders(sources []*Source) {
	for _, s := range sources {
		fetchFromNode := s.FetchHeader
		s.FetchHeader = func(height, historyHeight uint64) (*blockstore.ProvenHeader, error) {
			later, err := s.ReadHash(historyHeight)
			for _, other := range sources {
				if err == nil && other.store.FirstHeaderHeight() <= height && other.hasBlock(historyHeight, later) {
					if proven, err := other.getProver().ProveHeader(height, historyHeight); err == nil {
						return proven, nil
					}
				}
			}
			if fetchFromNode == nil {
				return nil, errors.New("add the home of an archive node, or pass --node with the URL of a running node")
			}
			return fetchFromNode(height, historyHeight)
		}
	}
}

// checkTip fails if the home may have lost its latest blocks, whose transfers and revocations the export would then omit.
func (s *Source) checkTip() error {
	tipHeight := s.GetTipHeight()
	err := errors.Join(s.store.CheckTip(), rollback.CheckRestore(s.home, tipHeight),
		rollback.CheckTrustedHeight(s.home, s.Scheme, tipHeight), rollback.CheckBackup(s.home, s.Scheme, tipHeight))
	if err != nil {
		return fmt.Errorf("%s: %w; use another home of its branch, or let its node fetch those blocks unless it is halted", s.home.Directory, err)
	}
	return nil
}

// verifyTipFinality checks the certificates of the last block against its replayed header, on which set has voted.
func (s *Source) verifyTipFinality(header *types.Header, set *types.ValidatorSet) (err error) {
	tip := types.FinalityProof{Justification: s.store.Tip()}
	tip.Header = *header
	if s.hasReceiptTip {
		step := types.ProofStep{Header: *header, Votes: tip.Certificates[0]}
		_, err = step.Verify(s.Scheme, s.Genesis.Hash(), types.TrustedSet{ValidatorSet: set})
	} else {
		err = tip.Verify(s.Scheme, s.Genesis.Hash(), set)
	}
	if err != nil {
		return fmt.Errorf("finality of the last block of %s: %w", s.home.Directory, err)
	}
	return nil
}

// Close closes the block store.
func (s *Source) Close() error { return s.store.Close() }

// GetTipHeight returns the height of the last finalized block.
func (s *Source) GetTipHeight() uint64 { return s.store.Tip().Header.Height }

// ReadHash returns the hash of the finalized block at height.
func (s *Source) ReadHash(height uint64) (types.Hash, error) {
	header, err := s.store.ReadHeader(height)
	if err != nil {
		return types.Hash{}, fmt.Errorf("%s, which has finalized height %d, lacks block %d: %w", s.home.Directory, s.store.Tip().Header.Height, height, err)
	}
	return header.Hash(), nil
}

func (s *Source) hasBlock(height uint64, expected types.Hash) bool {
	hash, err := s.ReadHash(height)
	return err == nil && hash == expected
}

// isPrefixOf reports whether other has the last block of s.
func (s *Source) isPrefixOf(other *Source) bool {
	tip := s.store.Tip().Header
	return other.hasBlock(tip.Height, tip.Hash())
}

// checkSet fails unless set is that of its era in the source's history.
func (s *Source) checkSet(set *types.ValidatorSet) error {
	header := s.Genesis.Header()
	if set.Era() > 0 {
		proof, err := s.store.ReadEraProof(set.Era() - 1)
		if err != nil {
			return fmt.Errorf("%s lacks the validator set of era %d: %w", s.home.Directory, set.Era(), err)
		}
		header = proof.Finality.Header
	}
	if header.NextSetHash != set.Hash() {
		return fmt.Errorf("%s has another validator set of era %d", s.home.Directory, set.Era())
	}
	return nil
}

// VerifyReport checks report under the source's validator sets, and that one of its
// branches is, or directly extends, the source's history.
func (s *Source) VerifyReport(report *types.ForkReport) error {
	sets, err := verify.VerifyOwnForkReport(s.Genesis, s.Scheme, report)
	if err != nil {
		return err
	}
	for _, set := range sets {
		if err := s.checkSet(set); err != nil {
			return err
		}
	}
	for _, branch := range report.Branches {
		header := branch.ProvenHeader()
		hasParent := !report.LacksCommonParent && s.hasBlock(header.Height-1, header.ParentHash)
		if hasParent || s.hasBlock(header.Height, header.Hash()) {
			return nil
		}
	}
	return fmt.Errorf("%s has neither branch of the fork at height %d", s.home.Directory, report.Height)
}

// startNewestReplay starts at the newest usable snapshot of sources up to maxHeight whose root a
// finalized header confirms, or else at genesis. The sources must share the blocks up to maxHeight.
func startNewestReplay(maxHeight uint64, sources ...*Source) (*ledger.Ledger, *chain.Replayer, error) {
	type snapshot struct {
		source *Source
		height uint64
	}
	var snapshots []snapshot
	for _, source := range sources {
		for _, height := range source.store.ListSnapshots() {
			if height <= maxHeight && height < source.GetTipHeight() {
				snapshots = append(snapshots, snapshot{source, height})
			}
		}
	}
	slices.SortStableFunc(snapshots, func(left, right snapshot) int { return cmp.Compare(right.height, left.height) })
	for _, start := range snapshots {
		state, replayer, err := start.source.StartReplay(start.source.store, start.height)
		if !errors.Is(err, blockstore.ErrNotFound) && !errors.Is(err, ledger.ErrSnapshotMismatch) {
			return state, replayer, err
		}
	}
	return sources[0].StartReplay(sources[0].store, 0)
}

// readBlocks yields consecutive blocks whose bodies and parent hashes are checked. It
// ends after an error.
func (s *Source) readBlocks(ctx context.Context, firstHeight, lastHeight uint64) iter.Seq2[*types.Block, error] {
	return func(yield func(*types.Block, error) bool) {
		parentHash, parentErr := s.ReadHash(firstHeight - 1)
		for height := firstHeight; height <= lastHeight; height++ {
			block, err := s.readBlock(ctx, height)
			if err == nil && block.Header.ParentHash != parentHash {
				err = fmt.Errorf("parent_hash is %v, expected %v", block.Header.ParentHash, parentHash)
			}
			if err = cmp.Or(ctx.Err(), parentErr, err); err != nil {
				yield(nil, fmt.Errorf("block %d of %s: %w", height, s.home.Directory, err))
				return
			}
			if s.OnProgress != nil {
				s.OnProgress(height, lastHeight)
			}
			if parentHash = block.Header.Hash(); !yield(block, nil) {
				return
			}
		}
	}
}

func (s *Source) readBlock(ctx context.Context, height uint64) (*types.Block, error) {
	block, err := s.readOwnBlock(ctx, height)
	if err == nil {
		return block, nil
	}
	hash, hashErr := s.ReadHash(height)
	for _, other := range s.fallbacks {
		if hashErr == nil && other != s && other.hasBlock(height, hash) {
			if block, otherErr := other.readOwnBlock(ctx, height); otherErr == nil {
				return block, nil
			}
		}
	}
	if s.FetchBlock != nil && height <= s.store.PrunedHeight() {
		return s.ReadBlock(ctx, s.store, height)
	}
	return nil, err
}

func (s *Source) readOwnBlock(ctx context.Context, height uint64) (*types.Block, error) {
	block, err := s.store.ReadBlock(height)
	if errors.Is(err, blockstore.ErrPruned) && s.archive != nil {
		var header *types.Header
		if header, err = s.store.ReadHeader(height); err == nil {
			block, err = s.archive.ReadBlock(ctx, header)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%w; an export needs a home that has this block, or its archive, which its config.toml names, "+
			"or for a pruned block --node with the URL of any running node", err)
	}
	return block, block.CheckBody()
}
