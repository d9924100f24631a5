package voteindex

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

const maxBranchCertificates = (types.MaxProofAncestors + 1) * types.MaxCertificatesPerBlock

// History is the part of a node's store that fork analysis reads.
type History interface {
	VoteSource
	Tip() types.Justification
	ReadEraProof(era uint64) (*types.EraProof, error)
	ReadHeader(height uint64) (*types.Header, error)
	ReadFinalityProof(height uint64) (*types.FinalityProof, error)
}

// ProvenHistory is a History that can prove its validator sets from genesis.
type ProvenHistory interface {
	History
	ReadSet(era uint64) (*types.ValidatorSet, error)
	ProveSet(fromEra, toEra uint64, maxStepCount int) ([]types.ProofStep, error)
	ListProofsOfPossession(signers types.Bitmap) ([]bls.Signature, error)
}

// Branch is one side of a fork, from the first height at which the sides differ.
type Branch struct {
	Proof types.FinalityProof
	// Certificates are those that the blocks of Proof record, in order. With the
	// proof's own they are an unbroken path from the common ancestor.
	Certificates []types.Aggregate
}

// Code defines the binary layout.
func (b *Branch) Code(c *codec.Coder) {
	b.Proof.Code(c)
	codec.Slice(c, &b.Certificates, maxBranchCertificates)
}

// ReadBranch returns the branch of history that starts at height. It omits the
// certificates of a block that is not backfilled yet, since the proof suffices.
func ReadBranch(history History, height uint64) (*Branch, error) {
	proof, err := history.ReadFinalityProof(height)
	if err != nil {
		return nil, fmt.Errorf("read finality proof of block %d: %w", height, err)
	}
	branch := &Branch{Proof: *proof}
	for ; height <= proof.Header.Height; height++ {
		if votes, err := history.ReadVotes(height); err == nil {
			branch.Certificates = append(branch.Certificates, votes.Certificates...)
		}
	}
	return branch, nil
}

// ErrNoConflict reports a proof that conflicts with no stored block of its era.
var ErrNoConflict = errors.New("no conflict with the stored history is evident")

// findConflictingHeight returns the height of a block of history that has the era of
// proof, and whose own proof conflicts with it.
func findConflictingHeight(history History, proof *types.FinalityProof) (uint64, error) {
	era, proven := proof.Header.Era(), proof.ProvenHeader()
	isConflicting := func(own, other *types.Header) bool {
		return own.Height > 0 && own.Era() == era && own.ConflictsWith(other)
	}
	for _, height := range []uint64{proven.Height, proven.Height - 1} {
		if own, err := history.ReadHeader(height); err == nil && isConflicting(own, proven) {
			return height, nil
		}
	}
	last := history.Tip().Header
	if ending, err := history.ReadEraProof(era); err == nil {
		last = ending.Finality.Header
	}
	if isConflicting(&last, &proof.Header) {
		return last.Height, nil
	}
	return 0, ErrNoConflict
}

// BuildForkReport applies claim 3 to the other branch and to history. other is
// untrusted: the report is verified before it is returned. It has evidence if the
// certificates of the branches include a valid double vote or surround vote.
func BuildForkReport(genesis *types.Genesis, scheme bls.Scheme, history ProvenHistory, other *Branch) (*types.ForkReport, error) {
	other = &Branch{Proof: removeCommonAncestors(history, other.Proof), Certificates: other.Certificates}
	height, err := findConflictingHeight(history, &other.Proof)
	if err != nil {
		return nil, err
	}
	set, err := history.ReadSet(other.Proof.Header.Era())
	if err != nil {
		return nil, err
	}
	genesisHash := genesis.Hash()
	if err := verifyProof(scheme, genesisHash, set, &other.Proof); err != nil {
		return nil, fmt.Errorf("proof of block %d: %w", other.Proof.ProvenHeader().Height, err)
	}
	own, err := ReadBranch(history, height)
	if err != nil {
		return nil, err
	}
	// Both sides of a fork order the branches alike, and so write the same report.
	first, second := own, other
	if firstHash, secondHash := first.Proof.ProvenHeader().Hash(), second.Proof.ProvenHeader().Hash(); bytes.Compare(firstHash[:], secondHash[:]) > 0 {
		first, second = second, first
	}
	evidence := slices.DeleteFunc(appendConflicts(appendConflicts(nil, first, second), second, first), func(record types.Evidence) bool {
		return verifyCertificate(scheme, genesisHash, set, &record.Second) != nil
	})
	report := &types.ForkReport{
		DocumentHeader: types.DocumentHeader{Type: types.ForkReportType, Version: types.DocumentVersion, GenesisHash: genesisHash},
		Evidence:       evidence,
		Branches:       []types.FinalityProof{first.Proof, second.Proof},
	}
	if err := report.Summarize(genesis, set); err != nil {
		return nil, err
	}
	if err := AttachSetProofs(history, report); err != nil {
		return nil, err
	}
	if _, err := verify.VerifyOwnForkReport(genesis, scheme, report); err != nil {
		return nil, err
	}
	return report, nil
}

// AttachSetProofs replaces the proofs of the validator sets and keys of a summarized report by those of history.
func AttachSetProofs(history ProvenHistory, report *types.ForkReport) error {
	var fromEra uint64
	var firstSteps []types.ProofStep
	var firstErr error
	if report.StepBranch != nil {
		fromEra = report.StepBranch.FromEra
		firstSteps, firstErr = history.ProveSet(0, fromEra, math.MaxInt)
	}
	lastSteps, lastErr := history.ProveSet(fromEra, report.Era, math.MaxInt)
	proofs, proofsErr := history.ListProofsOfPossession(report.ListSigners())
	report.Eras, report.Steps, report.ProofsOfPossession = nil, slices.Concat(firstSteps, lastSteps), proofs
	return errors.Join(firstErr, lastErr, proofsErr)
}

// ErrUnknownEra reports a fork report whose validator set the history lacks.
var ErrUnknownEra = errors.New("the node lacks the validator set of the fork report")

// VerifyShownReport verifies an untrusted report under the sets of history, and returns a copy with its proofs of those.
// The report's own proofs do not count: keys that are paid out can sign a chain of sets up to any era.
func VerifyShownReport(genesis *types.Genesis, scheme bls.Scheme, history ProvenHistory, shown *types.ForkReport) (*types.ForkReport, error) {
	set, err := history.ReadSet(shown.Era)
	if err != nil {
		return nil, fmt.Errorf("%w, which is that of era %d: %w", ErrUnknownEra, shown.Era, err)
	}
	report := new(*shown)
	if err := report.Summarize(genesis, set); err != nil {
		return nil, err
	}
	if step := report.StepBranch; step != nil && step.FromEra > report.Era {
		return nil, fmt.Errorf("from_era is %d, expected at most the era %d", step.FromEra, report.Era)
	}
	// A forged proof fails before the steps from genesis are verified.
	for index := range report.Branches {
		if index == 0 || report.StepBranch == nil {
			if err := verifyProof(scheme, genesis.Hash(), set, &report.Branches[index]); err != nil {
				return nil, fmt.Errorf("branch %d: %w", index, err)
			}
		}
	}
	if err := AttachSetProofs(history, report); err != nil {
		return nil, err
	}
	_, err = verify.VerifyOwnForkReport(genesis, scheme, report)
	return report, err
}

// removeCommonAncestors returns the proof of the first block of proof that history
// does not have, or else of its last block.
func removeCommonAncestors(history History, proof types.FinalityProof) types.FinalityProof {
	for len(proof.Ancestors) > 0 {
		if own, err := history.ReadHeader(proof.Ancestors[0].Height); err != nil || *own != proof.Ancestors[0] {
			break
		}
		proof.Ancestors = proof.Ancestors[1:]
	}
	return proof
}

// verifyProof checks the last certificate first and alone, so that a forged
// proof costs one pairing however many certificates it has.
func verifyProof(scheme bls.Scheme, genesisHash types.Hash, set *types.ValidatorSet, proof *types.FinalityProof) error {
	if !proof.IsFinal() || proof.LastLink().Target.Hash != proof.Header.Hash() {
		return fmt.Errorf("last certificate does not finalize block %d", proof.Header.Height)
	}
	if err := verifyCertificate(scheme, genesisHash, set, &proof.Certificates[len(proof.Certificates)-1]); err != nil {
		return err
	}
	return proof.Verify(scheme, genesisHash, set)
}

func verifyCertificate(scheme bls.Scheme, genesisHash types.Hash, set *types.ValidatorSet, certificate *types.Aggregate) error {
	check, err := set.BuildQuorumCheck(&certificate.Multisignature, certificate.Link.VoteMessage(genesisHash))
	if err = errors.Join(err, certificate.Link.Validate()); err == nil && !scheme.Verify(check) {
		return types.ErrInvalidSignature
	}
	return err
}

// appendConflicts pairs each of the two certificates that finalize the block of
// finalized with the first certificate on the path of other that conflicts with it.
func appendConflicts(evidence []types.Evidence, finalized, other *Branch) []types.Evidence {
	path := slices.Concat(other.Certificates, other.Proof.Certificates)
	for _, certificate := range finalized.Proof.Certificates[len(finalized.Proof.Certificates)-2:] {
		index := slices.IndexFunc(path, func(step types.Aggregate) bool {
			return types.FindConflict(certificate.Link, step.Link) != types.NoConflict
		})
		isMirrored := func(known types.Evidence) bool {
			return known.First.Link == path[index].Link && known.Second.Link == certificate.Link
		}
		if index >= 0 && !slices.ContainsFunc(evidence, isMirrored) {
			evidence = append(evidence, types.Evidence{First: certificate, Second: path[index]})
		}
	}
	return evidence
}
