package blocksync

import (
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/replica/blockbody"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/prover"
	"marlowe.example/marrow/types"
)

var (
	// errUnknownSet is a fault of the local store, not of the peer.
	errUnknownSet = errors.New("validator set cannot be derived from the stored era proofs")
	// errNoHistoryPath is no fault either: the peer's backfill is incomplete too.
	errNoHistoryPath = fmt.Errorf("%w: era proof has neither a stored header nor a history path", resolver.ErrUnusable)
)

// historyVerifier checks fetched history. Its methods run on LaneSync.
type historyVerifier struct {
	ctx    *loop.Context
	store  *blockstore.Store
	prover *prover.Prover
}

func (v *historyVerifier) deriveSet(era uint64) (*types.ValidatorSet, error) {
	set, err := v.prover.ReadSet(era)
	if err != nil {
		// A failed read marks its era as missing, so one pass repairs all of them.
		for earlier := range era {
			_, _ = v.store.ReadEraProof(earlier)
		}
		return nil, fmt.Errorf("%w: %w", errUnknownSet, err)
	}
	return set, nil
}

// verifyEras returns the prefix of fetched whose blocks are known to be ancestors of
// tip. Signatures do not suffice, because their keys may have been withdrawn.
func (v *historyVerifier) verifyEras(firstEra uint64, fetched eraProofs, tip *types.Header) (proofs []types.EraProof, _ error) {
	set, err := v.deriveSet(firstEra)
	for index := 0; index < len(fetched) && err == nil; index++ {
		if set, err = fetched[index].Verify(v.ctx.Scheme, v.ctx.GenesisHash, set); err == nil {
			err = v.checkAncestor(&fetched[index].Finality.Header, fetched[index].historyPath, tip)
		}
		if index > 0 && errors.Is(err, errNoHistoryPath) {
			return proofs, nil
		}
		proofs = append(proofs, fetched[index].EraProof)
	}
	return proofs, err
}

func (v *historyVerifier) checkAncestor(header *types.Header, path types.HistoryPath, tip *types.Header) error {
	switch stored, _ := v.store.ReadHeader(header.Height); {
	case stored != nil || !tip.Rules().HasHistoryRoot:
		return v.checkStoredHash(header.Height, header.Hash())
	case len(path) == 0:
		return errNoHistoryPath
	default:
		return tip.CheckAncestor(header, path)
	}
}

// checkStoredHash returns errConflict if another block is stored at height.
func (v *historyVerifier) checkStoredHash(height uint64, hash types.Hash) error {
	if stored, _ := v.store.ReadHeader(height); stored != nil && stored.Hash() != hash {
		return fmt.Errorf("block %d: %w", height, errConflict)
	}
	return nil
}

// verifyBlocks checks the hash chain that ends with lastHash, the bodies unless
// isPruned, and the certificates on each block. child may be nil.
func (v *historyVerifier) verifyBlocks(fetched *blockRange, lastHash types.Hash, child *types.Block, isPruned bool) ([]blockstore.HistoryBlock, error) {
	if err := verifyHashChain(fetched.blocks, lastHash, selectBodyCheck(!isPruned)); err != nil {
		return nil, err
	}
	verified := make([]blockstore.HistoryBlock, len(fetched.blocks))
	var checks []bls.Check
	for index, block := range slices.Backward(fetched.blocks) {
		set, err := v.deriveSet(block.Header.Era())
		if err != nil {
			return nil, err
		}
		verified[index] = blockstore.HistoryBlock{Block: block.Block, IsPruned: isPruned}
		if fetched.proof.Header == block.Header {
			if err := fetched.proof.VerifyFinality(v.ctx.Scheme, v.ctx.GenesisHash, set); err != nil {
				return nil, err
			}
			verified[index].Certificates = fetched.proof.Certificates
		}
		blockChecks, err := v.buildCertificateChecks(&block.Header, child, set)
		if err != nil {
			return nil, err
		}
		checks, child = append(checks, blockChecks...), block.Block
	}
	if len(checks) > 0 && !v.ctx.Scheme.Verify(checks...) {
		return nil, types.ErrInvalidSignature
	}
	return verified, v.checkStoredHash(child.Header.Height-1, child.Header.ParentHash)
}

// buildCertificateChecks checks that child's certificates lead from the source of
// header to the source of child. A new era starts from its anchor instead.
func (v *historyVerifier) buildCertificateChecks(header *types.Header, child *types.Block, set *types.ValidatorSet) ([]bls.Check, error) {
	if child == nil {
		return nil, nil
	}
	justification := types.Justification{Header: *header, Certificates: child.Votes.Certificates}
	isSource := func(certificate types.Aggregate) bool {
		return certificate.Link.Target.Round == child.Header.SourceRound
	}
	if !header.EndsEra && !slices.ContainsFunc(justification.Certificates, isSource) {
		return nil, fmt.Errorf("no certificate justifies source round %d of block %d", child.Header.SourceRound, child.Header.Height)
	}
	return justification.BuildChecks(v.ctx.GenesisHash, set)
}

// selectBodyCheck returns the check of blocks that are stored without execution, or nil unless hasBodies is set.
func selectBodyCheck(hasBodies bool) func(*blockbody.Outline) error {
	if !hasBodies {
		return nil
	}
	return (*blockbody.Outline).CheckBody
}
