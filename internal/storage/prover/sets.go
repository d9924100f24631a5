package prover

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

const (
	// anchorIntervalEras bounds the era proofs that the derivation of one set reads.
	// A set takes 46 KB at 640 validators.
	anchorIntervalEras = 256
	maxUpdateEras      = 1 << 16
	maxCachedSets      = 64
	maxCachedEraProofs = 4096
)

// setCache derives the validator set of any era from the stored era proofs.
type setCache struct {
	config    Config
	recent    *lru.Cache[uint64, types.TrustedSet]
	eraProofs *lru.Cache[uint64, *types.EraProof]

	mutex sync.Mutex
	// anchors[i] is the set of era i*anchorIntervalEras.
	anchors []types.TrustedSet
	// storedAnchorCount counts the anchors after that of genesis that have files. It belongs to the caller of storeAnchors.
	storedAnchorCount int
}

func newSetCache(config Config) *setCache {
	return &setCache{
		config: config, recent: newCache[types.TrustedSet](maxCachedSets), eraProofs: newCache[*types.EraProof](maxCachedEraProofs),
		anchors: []types.TrustedSet{{ValidatorSet: config.Genesis.ValidatorSet()}},
	}
}

// ReadSet returns the validator set of era.
func (p *Prover) ReadSet(era uint64) (*types.ValidatorSet, error) {
	set, err := p.sets.readSet(era)
	return set.ValidatorSet, err
}

func (c *setCache) readEraProof(era uint64) (*types.EraProof, error) {
	if proof, isCached := c.eraProofs.Get(era); isCached {
		return proof, nil
	}
	proof, err := c.config.Blocks.ReadEraProof(era)
	if err == nil {
		c.eraProofs.Add(era, proof)
	}
	return proof, err
}

func (c *setCache) readSet(era uint64) (set types.TrustedSet, err error) {
	if registry := c.config.GetRegistry(); era == registry.Set.Era() {
		return types.TrustedSet{ValidatorSet: registry.Set, Turnover: registry.Turnover}, nil
	}
	if tip := c.config.Blocks.Tip(); era > tip.Header.NextEra() {
		return set, fmt.Errorf("era %d has not started: %w", era, blockstore.ErrNotFound)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for set = c.findNearestSet(era); set.Era() < era; {
		if set, err = c.deriveSet(set, min(era, (set.Era()/anchorIntervalEras+1)*anchorIntervalEras)); err != nil {
			return set, err
		}
		if set.Era() == uint64(len(c.anchors))*anchorIntervalEras {
			c.anchors = append(c.anchors, set)
		}
	}
	c.recent.Add(era, set)
	return set, nil
}

func (c *setCache) findNearestSet(era uint64) types.TrustedSet {
	nearest := c.anchors[min(era/anchorIntervalEras, uint64(len(c.anchors)-1))]
	for _, set := range c.recent.Values() {
		if set.Era() > nearest.Era() && set.Era() <= era {
			nearest = set
		}
	}
	return nearest
}

// deriveSet applies the changes from set to era, and hashes only the result. An anchor comes from its file instead, if that is valid.
func (c *setCache) deriveSet(set types.TrustedSet, era uint64) (derived types.TrustedSet, err error) {
	if era%anchorIntervalEras == 0 {
		if anchor, isStored := c.loadAnchor(era); isStored {
			return anchor, nil
		}
	}
	validators := slices.Clone(set.Validators())
	for ended := set.Era(); ended < era; ended++ {
		proof, err := c.readEraProof(ended)
		if err != nil {
			return derived, err
		}
		for _, change := range proof.Changes {
			validators = replaceValidator(validators, change)
		}
		derived.Turnover = proof.Finality.Header.NextTurnover()
	}
	validators = slices.DeleteFunc(validators, func(validator types.Validator) bool { return validator.Stake == 0 })
	derived.ValidatorSet, err = types.NewValidatorSet(era, validators)
	return derived, err
}

func replaceValidator(validators []types.Validator, change types.Validator) []types.Validator {
	position, exists := slices.BinarySearchFunc(validators, change, func(left, right types.Validator) int { return cmp.Compare(left.Index, right.Index) })
	if !exists {
		return slices.Insert(validators, position, change)
	}
	validators[position] = change
	return validators
}

func (c *setCache) extendAnchors() error {
	currentEra := c.config.GetRegistry().Set.Era()
	for range maxUpdateEras / anchorIntervalEras {
		if isAdded, err := c.addAnchor(currentEra); !isAdded {
			return err
		}
	}
	return nil
}

func (c *setCache) addAnchor(maxEra uint64) (isAdded bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	last := c.anchors[len(c.anchors)-1]
	if last.Era()+anchorIntervalEras > maxEra {
		return false, nil
	}
	if last, err = c.deriveSet(last, last.Era()+anchorIntervalEras); err != nil {
		return false, err
	}
	c.anchors = append(c.anchors, last)
	return true, nil
}
