package verify

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/types"
)

// ErrUnknownEra reports a proof in an era that the verifier has no validator set
// for. It needs the steps or era proofs that lead there.
var ErrUnknownEra = errors.New("era proofs are missing")

// ErrPrecedingEra reports a proof in an era before the trusted checkpoint's, which needs a history path.
var ErrPrecedingEra = errors.New("precedes the trusted checkpoint's era")

// fullSetIntervalEras bounds the changes that the derivation of one set applies.
const fullSetIntervalEras = 64

// knownSet is an immutable record of one verified validator set.
type knownSet struct {
	era, turnover uint64
	// header has the set's hash as NextSetHash. It is nil for a checkpoint without one.
	header *types.Header
	// If set is nil, changes lead to it from the previous era. A set takes 46 KB at 640 validators.
	set     *types.ValidatorSet
	changes []types.Validator
	// proofHash identifies the proof that was verified.
	proofHash types.Hash
}

// knownSets are the sets that a verifier trusts. They are not safe for concurrent use.
type knownSets struct {
	// entries ascend by era. The first is the root of trust.
	entries []*knownSet
	// uncommitted are the eras that the document in progress has added.
	uncommitted []uint64
	// derived is the set that was derived or added last, or nil.
	derived *types.ValidatorSet
}

func (k *knownSets) getRoot() *knownSet { return k.entries[0] }

func (k *knownSets) getLatest() *knownSet { return k.entries[len(k.entries)-1] }

func (k *knownSets) searchEra(era uint64) (index int, exists bool) {
	return slices.BinarySearchFunc(k.entries, era, func(entry *knownSet, era uint64) int { return cmp.Compare(entry.era, era) })
}

func (k *knownSets) findEntry(era uint64) *knownSet {
	if index, exists := k.searchEra(era); exists {
		return k.entries[index]
	}
	return nil
}

// findLatestEraUpTo returns the highest known era up to era, or else the root's.
func (k *knownSets) findLatestEraUpTo(era uint64) uint64 {
	index, exists := k.searchEra(era)
	if !exists {
		index = max(index, 1) - 1
	}
	return k.entries[index].era
}

// findSet also returns the set of an era between two known ones without turnover, whose shares of the stake it has.
func (k *knownSets) findSet(era uint64) (types.TrustedSet, error) {
	index, exists := k.searchEra(era)
	if exists || index == 0 || index == len(k.entries) || k.entries[index-1].turnover != k.entries[index].turnover {
		return k.findVerifiedSet(era)
	}
	trusted, err := k.findVerifiedSet(k.entries[index].era)
	if err == nil {
		trusted.ValidatorSet, err = types.NewValidatorSet(era, slices.Clone(trusted.Validators()))
	}
	return trusted, err
}

// findFirstHeader returns the earliest known header of an earlier era after which the validators of set have voted
// without a change, or nil.
func (k *knownSets) findFirstHeader(set types.TrustedSet) *types.Header {
	index, _ := k.searchEra(set.Era())
	if k.entries[index].header == nil {
		return nil
	}
	for _, entry := range k.entries[:index] {
		if entry.turnover != set.Turnover || entry.header == nil {
			continue
		}
		if earlier, err := types.NewValidatorSet(entry.era, slices.Clone(set.Validators())); err == nil && earlier.Hash() == entry.header.NextSetHash {
			return entry.header
		}
	}
	return nil
}

func (k *knownSets) findVerifiedSet(era uint64) (types.TrustedSet, error) {
	index, exists := k.searchEra(era)
	if !exists && index == 0 {
		return types.TrustedSet{}, newPrecedingEraError(era, k.getRoot().era)
	} else if !exists {
		return types.TrustedSet{}, fmt.Errorf("%w from era %d to era %d", ErrUnknownEra, k.entries[index-1].era, era)
	}
	set, err := k.deriveSet(index)
	k.derived = set
	return types.TrustedSet{ValidatorSet: set, Turnover: k.entries[index].turnover}, err
}

func newPrecedingEraError(era, trustedEra uint64) error {
	return fmt.Errorf("era %d %w %d, and no later block commits to it: fetch the document from a node again", era, ErrPrecedingEra, trustedEra)
}

func (k *knownSets) deriveSet(index int) (*types.ValidatorSet, error) {
	entry := k.entries[index]
	if entry.set != nil || (k.derived != nil && k.derived.Era() == entry.era) {
		return cmp.Or(entry.set, k.derived), nil
	}
	previous, err := k.deriveSet(index - 1)
	if err != nil {
		return nil, err
	}
	return previous.ApplyChanges(entry.changes)
}

// checkHeader refuses a header that is not on one chain with the known headers. Those
// are ordered, so the ones around its era suffice.
func (k *knownSets) checkHeader(header *types.Header) error {
	index, _ := k.searchEra(header.NextEra())
	for _, entry := range k.entries[max(index, 1)-1 : min(index+2, len(k.entries))] {
		if entry.header == nil {
			continue
		}
		if err := types.CheckSameChain(entry.header, header); err != nil {
			return err
		}
	}
	return nil
}

// isVerified reports whether the proof with proofHash has led to the set of era.
func (k *knownSets) isVerified(era uint64, proofHash types.Hash) bool {
	entry := k.findEntry(era)
	return entry != nil && entry.proofHash == proofHash
}

// addSet records the set that follows header. changes, unless empty, lead to it from
// the known set of the previous era.
func (k *knownSets) addSet(header types.Header, set *types.ValidatorSet, changes []types.Validator, proofHash types.Hash) error {
	index, exists := k.searchEra(set.Era())
	if exists {
		known, err := k.deriveSet(index)
		if err == nil && known.Hash() != set.Hash() {
			return fmt.Errorf("%w: era %d has the validator sets %v and %v", types.ErrConflictingFinality, set.Era(), known.Hash(), set.Hash())
		}
		return err
	}
	entry := &knownSet{era: set.Era(), turnover: header.NextTurnover(), header: &header, set: set, proofHash: proofHash}
	if len(changes) > 0 && entry.era%fullSetIntervalEras != 0 {
		entry.set, entry.changes = nil, slices.Clone(changes)
	}
	k.entries, k.uncommitted, k.derived = slices.Insert(k.entries, index, entry), append(k.uncommitted, entry.era), set
	return nil
}

// runTransaction calls verify, and keeps the sets that it adds only if it succeeds.
func (k *knownSets) runTransaction(verify func() error) error {
	err := verify()
	if err != nil && len(k.uncommitted) > 0 {
		slices.Sort(k.uncommitted)
		k.entries, k.derived = slices.DeleteFunc(k.entries, func(entry *knownSet) bool {
			_, isUncommitted := slices.BinarySearch(k.uncommitted, entry.era)
			return isUncommitted
		}), nil
	}
	k.uncommitted = nil
	return err
}
