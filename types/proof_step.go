package types

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/base/parallel"
)

// TrustedSet is a validator set from which proofs are verified.
type TrustedSet struct {
	*ValidatorSet
	// Turnover is the NextTurnover of the headers that have the set's hash.
	Turnover uint64
}

// IsQuorumOf reports whether signers are a quorum of s and of every later set up to
// the one that votes on header (rule 26).
func (s TrustedSet) IsQuorumOf(header *Header, signers Bitmap) bool {
	stake, turnover := s.SumStake(signers), header.NextTurnover()
	if header.Era() == s.Era() {
		return s.IsQuorum(stake)
	}
	return header.Era() > s.Era() && turnover >= s.Turnover && s.IsQuorumAfter(stake, turnover-s.Turnover)
}

// AddedKey is the key of a validator that a ProofStep's trusted set lacks.
type AddedKey struct {
	Index NodeID        `json:"index"`
	Key   bls.PublicKey `json:"key"`
	// ProofOfPossession is set exactly for a signer. Without it, a key could cancel
	// the trusted keys in the aggregate.
	ProofOfPossession bls.Signature `json:"proof_of_possession,omitzero"`
}

// Code defines the binary layout.
func (k *AddedKey) Code(c *codec.Coder) {
	k.Index.Code(c)
	c.Fixed(k.Key[:])
	c.Fixed(k.ProofOfPossession[:])
}

// ProofStep proves that a block is final, under the set of its own era or of an
// earlier one. With Changes or Stakes it also proves the set that follows the block.
type ProofStep struct {
	Header Header `json:"header"`
	// Votes are for the link that finalizes the block: its certificate and late votes.
	Votes Aggregate `json:"votes"`
	// Keys ascend by index, and belong to signers and to members of Stakes.
	Keys []AddedKey `json:"keys,omitempty"`
	// Changes are as in an EraProof. They need the set of the block's own era.
	Changes []Validator `json:"changes,omitempty"`
	// Stakes are all members of the next set.
	Stakes StakeList `json:"stakes,omitempty"`
	// HistoryPath leads from the block that a document proves to Header, if that is
	// later and has a HistoryRoot.
	HistoryPath HistoryPath `json:"history_path,omitempty"`
}

// Code defines the binary layout.
func (s *ProofStep) Code(c *codec.Coder) {
	s.Header.Code(c)
	s.Votes.Code(c)
	codec.Slice(c, &s.Keys, MaxValidators)
	codec.Slice(c, &s.Changes, MaxValidators)
	codec.Slice(c, (*[]Stake)(&s.Stakes), MaxValidators)
	s.HistoryPath.Code(c)
}

// HasNextSet reports whether the step proves the set of Header.NextEra().
func (s *ProofStep) HasNextSet() bool { return len(s.Changes)+len(s.Stakes) > 0 }

// ProvesSet reports whether one of steps proves the set of era.
func ProvesSet(steps []ProofStep, era uint64) bool {
	return slices.ContainsFunc(steps, func(step ProofStep) bool { return step.HasNextSet() && step.Header.NextEra() == era })
}

// Verify checks every field except HistoryPath. It returns the next set if the step
// has one, and otherwise trusted.
func (s *ProofStep) Verify(scheme bls.Scheme, genesisHash Hash, trusted TrustedSet) (TrustedSet, error) {
	next, err := trusted, s.verifyVotes(scheme, genesisHash, trusted)
	if err == nil && s.HasNextSet() {
		next, err = s.buildNextSet(trusted)
	}
	if err == nil {
		err = s.verifyKeys(scheme, trusted, next)
	}
	if err != nil {
		return TrustedSet{}, fmt.Errorf("step from era %d to block %d: %w", trusted.Era(), s.Header.Height, err)
	}
	return next, nil
}

func (s *ProofStep) verifyVotes(scheme bls.Scheme, genesisHash Hash, trusted TrustedSet) error {
	header, link := &s.Header, s.Votes.Link
	if !link.IsFinalizing() || link.Target.Hash != header.Hash() || link.View() < header.View || link.View().Era() != header.Era() {
		return fmt.Errorf("link %v does not finalize the block", link)
	}
	if !trusted.IsQuorumOf(header, s.Votes.Signers) {
		return fmt.Errorf("signers hold stake %d of %d, which is no quorum of every set from turnover %d to %d",
			trusted.SumStake(s.Votes.Signers), trusted.TotalStake(), trusted.Turnover, header.NextTurnover())
	}
	check, err := s.Votes.BuildCheck(link.VoteMessage(genesisHash), func(index NodeID) *bls.PublicKey { return s.findKey(trusted, index) })
	if err == nil && !scheme.Verify(check) {
		return ErrInvalidSignature
	}
	return err
}

func (s *ProofStep) findKey(trusted TrustedSet, index NodeID) *bls.PublicKey {
	if validator := trusted.Find(index); validator != nil {
		return &validator.Key
	}
	position, exists := slices.BinarySearchFunc(s.Keys, index, func(key AddedKey, index NodeID) int { return cmp.Compare(key.Index, index) })
	if !exists {
		return nil
	}
	return &s.Keys[position].Key
}

func (s *ProofStep) buildNextSet(trusted TrustedSet) (next TrustedSet, err error) {
	switch {
	case len(s.Changes) == 0:
		next.ValidatorSet, err = s.Stakes.buildSet(s.Header.NextEra(), func(index NodeID) *bls.PublicKey { return s.findKey(trusted, index) })
	case len(s.Stakes) == 0 && s.Header.Era() == trusted.Era():
		next.ValidatorSet, err = trusted.ApplyChanges(s.Changes)
	default:
		err = errors.New("changes need the set of the block's own era, and exclude stakes")
	}
	if err != nil {
		return next, err
	}
	return trusted.AcceptSuccessor(next.ValidatorSet, &s.Header)
}

// AcceptSuccessor checks that next follows the finalized header, and that the header
// does not understate the turnover from s to next.
func (s TrustedSet) AcceptSuccessor(next *ValidatorSet, header *Header) (TrustedSet, error) {
	if next.Era() != header.NextEra() || next.Hash() != header.NextSetHash {
		return TrustedSet{}, fmt.Errorf("validators do not match next_set_hash of block %d", header.Height)
	}
	if minTurnover := s.Turnover + s.MeasureTurnover(next); header.NextTurnover() < max(minTurnover, s.Turnover) {
		return TrustedSet{}, fmt.Errorf("block %d has turnover %d, expected at least %d", header.Height, header.NextTurnover(), minTurnover)
	}
	return TrustedSet{ValidatorSet: next, Turnover: header.NextTurnover()}, nil
}

func (s *ProofStep) verifyKeys(scheme bls.Scheme, trusted, next TrustedSet) error {
	var unproven []AddedKey
	for position, added := range s.Keys {
		isSigner, known := s.Votes.Signers.Has(added.Index), trusted.Find(added.Index)
		switch {
		case position > 0 && added.Index <= s.Keys[position-1].Index, !isSigner && (len(s.Stakes) == 0 || next.Find(added.Index) == nil):
			return fmt.Errorf("key of validator %d is out of order or unused", added.Index)
		case isSigner == (added.ProofOfPossession == bls.Signature{}):
			return fmt.Errorf("key of validator %d must have a proof of possession exactly if it signed", added.Index)
		case known != nil && known.Key != added.Key:
			return fmt.Errorf("key of validator %d is not the trusted one", added.Index)
		case known == nil && isSigner:
			unproven = append(unproven, added)
		}
	}
	return VerifyPossessions(scheme, unproven)
}

// VerifyPossessions checks the proofs of possession of keys, on all cores.
func VerifyPossessions(scheme bls.Scheme, keys []AddedKey) error {
	const batchSize = 8
	return parallel.CheckChunks(keys, batchSize, func(batch []AddedKey) error {
		publicKeys, proofs := make([]bls.PublicKey, len(batch)), make([]bls.Signature, len(batch))
		for index, added := range batch {
			publicKeys[index], proofs[index] = added.Key, added.ProofOfPossession
		}
		if scheme.VerifyPossessions(publicKeys, proofs) {
			return nil
		}
		index := slices.IndexFunc(batch, func(added AddedKey) bool { return !scheme.VerifyPossession(added.Key, added.ProofOfPossession) })
		return fmt.Errorf("proof of possession of validator %d is invalid", batch[max(index, 0)].Index)
	})
}
