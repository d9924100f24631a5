package prover

import (
	"sort"
	"sync"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

// The state of protocol version 1 keeps no proof of possession, but the operation that registered the key has one.

type bodyReader interface {
	ReadBlock(height uint64) (*types.Block, error)
}

// WithBlockReader returns a prover that shares the caches of p, and reads registrations through readBlock.
func (p *Prover) WithBlockReader(readBlock func(height uint64) (*types.Block, error)) *Prover {
	derived := *p
	derived.readBlock = readBlock
	return &derived
}

// registrationFinder searches the blocks up to that of registry.
type registrationFinder struct {
	*Prover
	registry *ledger.Registry
	// keyCounts maps the hash of each list of the first len(genesis.Validators) or more keys to its length.
	keyCounts  map[types.Hash]int
	loadStored func() storedPossessions
}

func (p *Prover) newRegistrationFinder(registry *ledger.Registry) *registrationFinder {
	return &registrationFinder{Prover: p, registry: registry, loadStored: sync.OnceValue(p.loadPossessions)}
}

// findProofOfPossession reports false if the file lacks the proof, and a header or the block of the registration cannot be read.
func (f *registrationFinder) findProofOfPossession(index types.NodeID) (bls.Signature, bool) {
	if proof, isCached := f.possessions.Get(uint64(index)); isCached {
		return proof, true
	}
	if proof, isStored := new(f.loadStored()).findProof(f.registry.Keys[index]); isStored || f.readBlock == nil {
		return proof, isStored
	}
	block, err := f.readBlock(f.findRegistrationHeight(index))
	if err != nil {
		return bls.Signature{}, false
	}
	for _, operation := range listOperations(block) {
		// The block can also have a rejected operation with this key and an invalid proof.
		if key := f.registry.Keys[index]; operation.ValidatorKey == key && f.config.Scheme.VerifyPossession(key, operation.ProofOfPossession) {
			f.possessions.Add(uint64(index), operation.ProofOfPossession)
			return operation.ProofOfPossession, true
		}
	}
	return bls.Signature{}, false
}

// findRegistrationHeight bisects the headers, whose KeysHash covers a growing list.
func (f *registrationFinder) findRegistrationHeight(index types.NodeID) uint64 {
	if f.keyCounts == nil {
		f.keyCounts = map[types.Hash]int{}
	}
	for count := len(f.config.Genesis.Validators) + len(f.keyCounts); count <= int(index); count++ {
		f.keyCounts[f.registry.Keys[:count].Hash()] = count
	}
	return 1 + uint64(sort.Search(int(f.registry.Height), func(offset int) bool {
		header, err := f.ReadHeader(uint64(offset) + 1)
		if err != nil {
			return false // A store lacks its oldest headers until the backfill ends.
		}
		count, isKnown := f.keyCounts[header.KeysHash]
		return !isKnown || count > int(index)
	}))
}

func listOperations(block *types.Block) (operations []*types.Operation) {
	for _, batch := range block.Batches {
		var transaction types.RawTransaction
		for len(batch) > 0 {
			var err error
			if batch, err = transaction.Parse(batch); err != nil {
				break
			}
			for _, item := range transaction.Items() {
				if operation := item.Operation(); operation != nil {
					operations = append(operations, operation)
				}
			}
		}
	}
	return operations
}
