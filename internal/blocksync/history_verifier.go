package blocksync

import (
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/crypto/bls"
	"marlowe.example/marrow/internal/loop"
	"marlowe.example/marrow/internal/store"
	"marlowe.example/marrow/types"
)

// maxCachedSets bounds the validator sets that backfill keeps. Sets can only be
// derived forwards, and backfill needs them backwards.
const maxCachedSets = 64

// errUnknownSet is a fault of the local store, not of the peer.
var errUnknownSet = errors.New("validator set cannot be derived from the stored era proofs")

// historyVerifier checks fetched history. Its methods run on LaneSync.
type historyVerifier struct {
	ctx   *loop.Context
	store *store.Store
	// sets are those of consecutive eras.
	sets []*types.ValidatorSet
}

func (v *historyVerifier) deriveSet(era uint64) (*types.ValidatorSet, error) {
	if len(v.sets) == 0 || era < v.sets[0].Era() {
		v.sets = []*types.ValidatorSet{v.ctx.Genesis.ValidatorSet()}
	}
	for set := v.sets[len(v.sets)-1]; set.Era() < era; {
		proof, err := v.store.ReadEraProof(set.Era())
		if err == nil {
			set, err = set.ApplyChanges(proof.Changes)
		}
		if err != nil {
			// A failed read marks its era as missing, so one pass repairs all of them.
			for later := v.sets[len(v.sets)-1].Era() + 1; later < era; later++ {
				_, _ = v.store.ReadEraProof(later)
			}
			return nil, fmt.Errorf("%w: %w", errUnknownSet, err)
		}
		if v.sets = append(v.sets, set); len(v.sets) > maxCachedSets {
			v.sets = slices.Delete(v.sets, 0, 1)
		}
	}
	return v.sets[era-v.sets[0].Era()], nil
}

func (v *historyVerifier) verifyEras(firstEra uint64, proofs eraProofs) error {
	set, err := v.deriveSet(firstEra)
	for index := 0; index < len(proofs) && err == nil; index++ {
		if set, err = proofs[index].Verify(v.ctx.Scheme, v.ctx.GenesisHash, set); err == nil {
			header := &proofs[index].Finality.Header
			err = v.checkStoredHash(header.Height, header.Hash())
		}
	}
	return err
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
func (v *historyVerifier) verifyBlocks(fetched *blockRange, lastHash types.Hash, child *types.Block, isPruned bool) ([]store.HistoryBlock, error) {
	if err := verifyHashChain(fetched.blocks, lastHash, !isPruned); err != nil {
		return nil, err
	}
	verified := make([]store.HistoryBlock, len(fetched.blocks))
	var checks []bls.Check
	for index, block := range slices.Backward(fetched.blocks) {
		set, err := v.deriveSet(block.Header.Era())
		if err != nil {
			return nil, err
		}
		verified[index] = store.HistoryBlock{Block: block, IsPruned: isPruned}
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
		checks, child = append(checks, blockChecks...), block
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
