package slasher

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/crypto/bls"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

const maxBranchCertificates = (types.MaxProofAncestors + 1) * types.MaxCertificatesPerBlock

// History is the part of a node's store that fork analysis reads.
type History interface {
	verify.History
	VoteSource
	ReadHeader(height uint64) (*types.Header, error)
	ReadFinalityProof(height uint64) (*types.FinalityProof, error)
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

// ReadBranch returns the branch of history that starts at height.
func ReadBranch(history History, height uint64) (*Branch, error) {
	proof, err := history.ReadFinalityProof(height)
	if err != nil {
		return nil, fmt.Errorf("read finality proof of block %d: %w", height, err)
	}
	branch := &Branch{Proof: *proof}
	for ; height <= proof.Header.Height; height++ {
		votes, err := history.ReadVotes(height)
		if err != nil {
			return nil, fmt.Errorf("read votes of block %d: %w", height, err)
		}
		branch.Certificates = append(branch.Certificates, votes.Certificates...)
	}
	return branch, nil
}

// hasPath reports whether the branch has certificates wherever a real one does:
// two finalize a block, and every block but the first records its parent's.
func (b *Branch) hasPath() bool {
	return len(b.Proof.Certificates) >= 2 && (len(b.Certificates) > 0 || b.Proof.Header.Height == 1)
}

// BuildForkReport applies claim 3 to the other branch and to history's branch at
// the same height. other is untrusted: the report is verified before it is returned.
func BuildForkReport(genesis *types.Genesis, scheme bls.Scheme, history History, other *Branch) (*types.ForkReport, error) {
	own, err := ReadBranch(history, other.Proof.ProvenHeader().Height)
	if err != nil {
		return nil, err
	}
	if !own.hasPath() || !other.hasPath() {
		return nil, errors.New("a branch lacks the certificates from the common ancestor on")
	}
	set, eras, err := verify.ReadSet(genesis, history, own.Proof.Header.Era())
	if err != nil {
		return nil, err
	}
	// Both sides of a fork order the branches alike, and so write the same report.
	first, second := own, other
	if firstHash, secondHash := first.Proof.ProvenHeader().Hash(), second.Proof.ProvenHeader().Hash(); bytes.Compare(firstHash[:], secondHash[:]) > 0 {
		first, second = second, first
	}
	report := &types.ForkReport{
		DocumentHeader: types.DocumentHeader{Type: types.ForkReportType, Version: types.DocumentVersion, GenesisHash: genesis.Hash()},
		Evidence:       appendConflicts(appendConflicts(nil, first, second), second, first),
		Branches:       []types.FinalityProof{first.Proof, second.Proof},
		Eras:           eras,
	}
	if err := report.Summarize(genesis, set); err != nil {
		return nil, err
	}
	if err := verify.NewWithScheme(genesis, scheme).VerifyForkReport(report); err != nil {
		return nil, err
	}
	return report, nil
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
