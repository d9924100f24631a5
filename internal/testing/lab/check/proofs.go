package check

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"marlowe.example/marrow/types"
)

const (
	roundsPerEra = 10_000_000_000
	viewsPerEra  = roundsPerEra / 2
)

var errUnknownEra = errors.New("no era proof leads to the header's era")

type validatorSet struct {
	era     uint64
	members map[types.NodeID]types.Validator
	// totalStake fits in 64 bits, as the supply does.
	totalStake uint64
	hash       types.Hash
}

func (s *validatorSet) computeHash() types.Hash {
	l := newLayout("validator-set").addUint64(s.era).addCount(len(s.members))
	for _, index := range slices.Sorted(maps.Keys(s.members)) {
		member := s.members[index]
		l = l.addUint32(uint32(index)).addBytes(member.Key[:]...).addUint64(member.Stake)
	}
	return l.computeHash()
}

func (s *validatorSet) sumStake(isSelected func(types.NodeID) bool) (stake uint64) {
	for index, member := range s.members {
		if isSelected(index) {
			stake += member.Stake
		}
	}
	return stake
}

// isQuorum is 3*stake >= 2*total > 0, without overflow.
func isQuorum(stake, total uint64) bool { return total > 0 && stake >= total-total/3 }

// isAtLeastOneThird is 3*stake >= total > 0, without overflow.
func isAtLeastOneThird(stake, total uint64) bool { return total > 0 && stake > (total-1)/3 }

func getEra(header *types.Header) uint64 { return uint64(header.View) / viewsPerEra }

// listHeaders returns the proof's headers, the proven one first.
func listHeaders(proof *types.FinalityProof) []types.Header {
	return append(slices.Clip(proof.Ancestors), proof.Header)
}

func (v *verifier) addSet(set *validatorSet) {
	if set.hash = set.computeHash(); v.findSet(set.era, set.hash) != nil {
		return
	}
	for index, member := range set.members {
		set.totalStake += member.Stake
		v.addKey(index, member.Key)
	}
	v.sets[set.era] = append(v.sets[set.era], set)
}

func (v *verifier) findSet(era uint64, hash types.Hash) *validatorSet {
	for _, set := range v.sets[era] {
		if set.hash == hash {
			return set
		}
	}
	return nil
}

func (v *verifier) addEra(proof *types.EraProof) error {
	previous, err := v.verifyFinality(&types.FinalityProof{Justification: proof.Finality})
	if err != nil {
		return err
	}
	next := &validatorSet{era: previous.era + 1, members: maps.Clone(previous.members)}
	for _, change := range proof.Changes {
		if next.members[change.Index] = change; change.Stake == 0 {
			delete(next.members, change.Index)
		}
	}
	if header := &proof.Finality.Header; !header.EndsEra || next.computeHash() != header.NextSetHash {
		return errors.New("the header does not end its era with the changed validator set")
	}
	v.addSet(next)
	return nil
}

// verifyFinality returns the set under which proof is valid.
func (v *verifier) verifyFinality(proof *types.FinalityProof) (*validatorSet, error) {
	if proof == nil {
		return nil, errors.New("the proof is missing")
	}
	if err := checkLinks(proof); err != nil {
		return nil, err
	}
	err := errUnknownEra
	for _, set := range v.sets[getEra(&proof.Header)] {
		if err = v.verifyCertificates(proof.Certificates, set); err == nil {
			return set, nil
		}
	}
	return nil, err
}

func checkLinks(proof *types.FinalityProof) error {
	headers := listHeaders(proof)
	for index := range proof.Ancestors {
		if hashHeader(&headers[index]) != headers[index+1].ParentHash {
			return fmt.Errorf("ancestor %d is not the parent of the next header", index)
		}
	}
	if len(proof.Certificates) < 2 {
		return fmt.Errorf("the proof has %d certificates, expected at least 2", len(proof.Certificates))
	}
	header := &proof.Header
	hash, source := hashHeader(header), types.Checkpoint{Round: header.SourceRound, Hash: header.ParentHash}
	for index, certificate := range proof.Certificates {
		target, isLast := certificate.Link.Target, index == len(proof.Certificates)-1
		switch {
		case certificate.Link.Source != source || target.Hash != hash:
			return fmt.Errorf("certificate %d does not link the previous checkpoint to the header", index)
		case source.Round/roundsPerEra != getEra(header) || target.Round/roundsPerEra != getEra(header):
			return fmt.Errorf("certificate %d has a round outside era %d", index, getEra(header))
		case index == 0 && target.Round != 2*uint64(header.View), isLast && target.Round != source.Round+1, !isLast && target.Round%2 != 0:
			return fmt.Errorf("certificate %d has the wrong target round %d", index, target.Round)
		}
		source = target
	}
	return nil
}

func (v *verifier) verifyCertificates(certificates []types.Aggregate, set *validatorSet) error {
	for index := range certificates {
		var stake uint64
		for _, signer := range listSigners(certificates[index].Signers) {
			member, isMember := set.members[signer]
			if !isMember {
				return fmt.Errorf("signer %d of certificate %d is not in the set of era %d", signer, index, set.era)
			}
			stake += member.Stake
		}
		if !isQuorum(stake, set.totalStake) {
			return fmt.Errorf("certificate %d has no quorum: stake %d of %d", index, stake, set.totalStake)
		}
		if !v.isValidAggregate(&certificates[index]) {
			return fmt.Errorf("certificate %d has an invalid signature", index)
		}
	}
	return nil
}
