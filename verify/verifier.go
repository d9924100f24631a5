// Package verify checks receipts, evidence records and fork reports offline,
// with only the genesis file.
package verify

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"marlowe.example/marrow/internal/crypto/bls"
	"marlowe.example/marrow/types"
)

const (
	maxCachedProofs = 4096
	proofMutexCount = 64
)

// proofKey is the proven height and the signature of the last certificate.
type proofKey struct {
	height    uint64
	signature bls.Signature
}

// Verifier checks the proofs of one network. It caches eras and finality
// proofs, and is safe for concurrent use.
type Verifier struct {
	genesis     *types.Genesis
	genesisHash types.Hash
	genesisKeys types.RegisteredKeys
	scheme      bls.Scheme
	// trustedEras start at the checkpoint. Without one they are genesisEras.
	genesisEras, trustedEras *eraChain
	proofs                   *lru.Cache[proofKey, *types.FinalityProof]
	// proofMutexes let concurrent calls for one block share one verification.
	proofMutexes [proofMutexCount]sync.Mutex
}

// New returns a verifier that trusts only genesis.
func New(genesis *types.Genesis) *Verifier { return NewWithScheme(genesis, bls.NewScheme()) }

// NewWithScheme is New with the signature scheme of a node or a simulation.
func NewWithScheme(genesis *types.Genesis, scheme bls.Scheme) *Verifier {
	proofs, _ := lru.New[proofKey, *types.FinalityProof](maxCachedProofs) // Only a size below 1 fails.
	eras := newEraChain(genesis.ValidatorSet())
	return &Verifier{
		genesis: genesis, genesisHash: genesis.Hash(), genesisKeys: genesis.RegisteredKeys(),
		scheme: scheme, genesisEras: eras, trustedEras: eras, proofs: proofs,
	}
}

// Checkpoint is the validator set of one era, from a source that the user trusts.
type Checkpoint struct {
	GenesisHash types.Hash        `json:"genesis_hash"`
	Era         uint64            `json:"era"`
	Validators  []types.Validator `json:"validators"`
}

// NewFromCheckpoint returns a verifier that follows eras from checkpoint. It
// refuses proofs of earlier eras, whose keys may have been withdrawn.
func NewFromCheckpoint(genesis *types.Genesis, checkpoint *Checkpoint) (*Verifier, error) {
	v := New(genesis)
	if checkpoint.GenesisHash != v.genesisHash {
		return nil, fmt.Errorf("checkpoint is for another network: genesis_hash is %v, expected %v", checkpoint.GenesisHash, v.genesisHash)
	}
	set, err := types.NewValidatorSet(checkpoint.Era, slices.Clone(checkpoint.Validators))
	if err != nil {
		return nil, fmt.Errorf("checkpoint: %w", err)
	}
	v.trustedEras = newEraChain(set)
	return v, nil
}

// ExportCheckpoint returns the checkpoint of era, which is at most LatestEra.
func (v *Verifier) ExportCheckpoint(era uint64) (*Checkpoint, error) {
	set, err := v.trustedEras.findSet(era)
	if err != nil {
		return nil, err
	}
	return &Checkpoint{GenesisHash: v.genesisHash, Era: era, Validators: slices.Clone(set.Validators())}, nil
}

// LatestEra returns the highest era whose validator set is known. The next
// proof that AddEras needs is the one that ends this era.
func (v *Verifier) LatestEra() uint64 { return v.trustedEras.getLatestEra() }

// AddEras verifies and caches the proofs of consecutive eras. They may start at
// any era up to LatestEra.
func (v *Verifier) AddEras(eras []types.EraProof) error {
	for index := range eras {
		era, chain := eras[index].Finality.Header.Era(), v.trustedEras
		if expected := eras[0].Finality.Header.Era() + uint64(index); era != expected {
			return fmt.Errorf("era proof %d is for era %d, expected era %d", index, era, expected)
		}
		if era < chain.base.Era() {
			chain = v.genesisEras
		}
		if err := chain.addProof(v.scheme, v.genesisHash, &eras[index]); err != nil {
			return err
		}
	}
	return nil
}

// VerifyFinality checks that proof.ProvenHeader() is final.
func (v *Verifier) VerifyFinality(proof *types.FinalityProof) error {
	count := len(proof.Certificates)
	if count == 0 || count > types.MaxCertificatesPerBlock || len(proof.Ancestors) > types.MaxProofAncestors {
		return fmt.Errorf("finality proof has %d certificates and %d ancestors, expected 1 to %d and at most %d",
			count, len(proof.Ancestors), types.MaxCertificatesPerBlock, types.MaxProofAncestors)
	}
	key := proofKey{proof.ProvenHeader().Height, proof.Certificates[count-1].Signature}
	if v.isCached(key, proof) {
		return nil
	}
	mutex := &v.proofMutexes[proof.Header.Height%proofMutexCount]
	mutex.Lock()
	defer mutex.Unlock()
	if v.isCached(key, proof) {
		return nil
	}
	set, err := v.trustedEras.findSet(proof.Header.Era())
	if err == nil {
		err = proof.Verify(v.scheme, v.genesisHash, set)
	}
	if err != nil {
		return fmt.Errorf("finality of block %d: %w", proof.ProvenHeader().Height, err)
	}
	v.proofs.Add(key, &types.FinalityProof{Ancestors: slices.Clone(proof.Ancestors), Justification: cloneJustification(&proof.Justification)})
	return nil
}

func (v *Verifier) isCached(key proofKey, proof *types.FinalityProof) bool {
	cached, isCached := v.proofs.Peek(key)
	return isCached && isSameJustification(&cached.Justification, &proof.Justification) && slices.Equal(cached.Ancestors, proof.Ancestors)
}

// VerifyReceipt checks every field of receipt. Its Eras may be omitted if the
// verifier has them. With its Finality cached, it costs about its Merkle path.
func (v *Verifier) VerifyReceipt(receipt *types.Receipt) error {
	if receipt.Finality == nil {
		return errors.New("receipt has no finality proof")
	}
	if err := receipt.CheckInclusion(v.genesis, receipt.Finality.ProvenHeader()); err != nil {
		return err
	}
	if err := v.AddEras(receipt.Eras); err != nil {
		return err
	}
	return v.VerifyFinality(receipt.Finality)
}
