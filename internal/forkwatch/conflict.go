package forkwatch

import (
	"errors"
	"fmt"

	"marlowe.example/marrow/internal/loop"
	"marlowe.example/marrow/internal/slasher"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

var errNoConflict = errors.New("no conflict with the stored history is evident")

// verifyConflict returns a nil error only if a quorum of one of the node's own
// validator sets finalized a block that history excludes. mustHalt is false if
// that set's era ended more than an unbonding period ago.
func verifyConflict(ctx *loop.Context, history slasher.History, proof *types.FinalityProof) (mustHalt bool, err error) {
	if !proof.IsFinal() || !isExcluded(history, proof.ProvenHeader()) {
		return false, errNoConflict
	}
	era := proof.Header.Era()
	set, _, err := verify.ReadSet(ctx.Genesis, history, era)
	if err != nil {
		return false, err
	}
	if err := verifyProof(ctx, set, proof); err != nil {
		return false, fmt.Errorf("proof of block %d: %w", proof.ProvenHeader().Height, err)
	}
	return !isUnbonded(history, era, ctx.Genesis.UnbondingBlocks), nil
}

// isUnbonded reports whether era is known to have ended over unbondingBlocks ago.
func isUnbonded(history slasher.History, era, unbondingBlocks uint64) bool {
	ending, err := history.ReadEraProof(era)
	return err == nil && history.Tip().Header.Height > ending.Finality.Header.Height+unbondingBlocks
}

// isExcluded reports whether history has another block at the height of header
// or of its parent.
func isExcluded(history slasher.History, header *types.Header) bool {
	if header.Height == 0 {
		return false
	}
	own := slasher.ReadHashes(history, []uint64{header.Height - 1, header.Height})
	return own[0] != types.Hash{} && own[0] != header.ParentHash || own[1] != types.Hash{} && own[1] != header.Hash()
}

// verifyProof checks the last certificate first and alone, so that a forged
// proof costs one pairing however many certificates it has.
func verifyProof(ctx *loop.Context, set *types.ValidatorSet, proof *types.FinalityProof) error {
	last := &proof.Certificates[len(proof.Certificates)-1]
	check, err := set.BuildQuorumCheck(&last.Multisignature, last.Link.VoteMessage(ctx.GenesisHash))
	if err != nil {
		return err
	}
	if last.Link.Target.Hash != proof.Header.Hash() || !ctx.Scheme.Verify(check) {
		return types.ErrInvalidSignature
	}
	return proof.Verify(ctx.Scheme, ctx.GenesisHash, set)
}
