// Package verify checks receipts, evidence records and fork reports offline,
// from the genesis file or a trusted checkpoint.
package verify

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"marlowe.example/marrow/internal/base/crypto/bls"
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

// Verifier checks the proofs of one network. It remembers the validator sets of the
// documents that it accepts, and refuses blocks that conflict with theirs. A rejected
// document does not change it. It is safe for concurrent use.
type Verifier struct {
	genesis     *types.Genesis
	genesisHash types.Hash
	genesisKeys types.RegisteredKeys
	scheme      bls.Scheme
	// trustsKeys is set if a checkpoint or the caller's ledger excludes a history by withdrawn keys.
	trustsKeys bool
	proofs     *lru.Cache[proofKey, *types.FinalityProof]
	// proofMutexes let concurrent calls for one block share one verification.
	proofMutexes [proofMutexCount]sync.Mutex

	mutex sync.Mutex
	sets  knownSets
}

// New returns a verifier that trusts only genesis.
func New(genesis *types.Genesis) *Verifier { return NewWithScheme(genesis, bls.NewScheme()) }

// NewWithScheme is New with the signature scheme of a node or a simulation.
func NewWithScheme(genesis *types.Genesis, scheme bls.Scheme) *Verifier {
	return newVerifier(genesis, scheme, &knownSet{header: new(genesis.Header()), set: genesis.ValidatorSet()})
}

// NewGenesisVerifier returns a new verifier of v's network that trusts only genesis.
func (v *Verifier) NewGenesisVerifier() *Verifier { return NewWithScheme(v.genesis, v.scheme) }

func newVerifier(genesis *types.Genesis, scheme bls.Scheme, root *knownSet) *Verifier {
	proofs, _ := lru.New[proofKey, *types.FinalityProof](maxCachedProofs) // Only a size below 1 fails.
	return &Verifier{
		genesis: genesis, genesisHash: genesis.Hash(), genesisKeys: genesis.RegisteredKeys(),
		scheme: scheme, proofs: proofs, sets: knownSets{entries: []*knownSet{root}},
	}
}

// RootEra returns the first era whose signatures the verifier accepts: that of its checkpoint's Since, or of the checkpoint, or 0.
func (v *Verifier) RootEra() uint64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.sets.getRoot().era
}

// LatestEra returns the highest era whose validator set is known.
func (v *Verifier) LatestEra() uint64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.sets.getLatest().era
}

// AddEras verifies the proofs of consecutive eras, and adds all their sets or none.
// They may start at any known era.
func (v *Verifier) AddEras(eras []types.EraProof) error {
	return v.runSession(0, func(s session) error { return s.addEras(eras) })
}

// AddSteps verifies steps under the sets from fromEra on, and adds all their sets or none.
func (v *Verifier) AddSteps(fromEra uint64, steps []types.ProofStep) error {
	return v.runSession(fromEra, func(s session) error { return s.addSteps(steps) })
}

// VerifyBlock checks that steps and proof make proof.ProvenHeader() final for a
// verifier that knows only the set of fromEra, or the root's if that is later.
func (v *Verifier) VerifyBlock(fromEra uint64, proof *types.FinalityProof, steps []types.ProofStep) error {
	return describeFinalityError(proof, v.runSession(fromEra, func(s session) error {
		s.isSelfContained = true
		return s.verifyBlock(proof, nil, steps)
	}))
}

func describeFinalityError(proof *types.FinalityProof, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("finality of block %d: %w", proof.ProvenHeader().Height, err)
}

// VerifyFinality checks that the known set of its era finalized proof.ProvenHeader().
func (v *Verifier) VerifyFinality(proof *types.FinalityProof) error {
	count := len(proof.Certificates)
	if count == 0 || count > types.MaxCertificatesPerBlock || len(proof.Ancestors) > types.MaxProofAncestors {
		return fmt.Errorf("finality proof has %d certificates and %d ancestors, expected 1 to %d and at most %d",
			count, len(proof.Ancestors), types.MaxCertificatesPerBlock, types.MaxProofAncestors)
	}
	var set *types.ValidatorSet
	err := v.runSession(0, func(s session) (err error) {
		set, err = s.findVotingSet(proof)
		return err
	})
	key := proofKey{proof.ProvenHeader().Height, proof.Certificates[count-1].Signature}
	if err != nil || v.isCached(key, proof) {
		return describeFinalityError(proof, err)
	}
	mutex := &v.proofMutexes[proof.Header.Height%proofMutexCount]
	mutex.Lock()
	defer mutex.Unlock()
	if v.isCached(key, proof) {
		return nil
	}
	if err := proof.Verify(v.scheme, v.genesisHash, set); err != nil {
		return describeFinalityError(proof, err)
	}
	v.proofs.Add(key, &types.FinalityProof{Ancestors: slices.Clone(proof.Ancestors), Justification: cloneJustification(&proof.Justification)})
	return nil
}

func (v *Verifier) isCached(key proofKey, proof *types.FinalityProof) bool {
	cached, isCached := v.proofs.Peek(key)
	return isCached && isSameJustification(&cached.Justification, &proof.Justification) && slices.Equal(cached.Ancestors, proof.Ancestors)
}

// VerifyReceipt checks every field of receipt. Its Eras and Steps may be omitted if
// the verifier has its set. With its Finality cached, it costs about its Merkle path.
func (v *Verifier) VerifyReceipt(receipt *types.Receipt) error {
	if receipt.Finality == nil {
		return errors.New("receipt has no finality proof")
	}
	if err := receipt.CheckInclusion(v.genesis, receipt.Finality.ProvenHeader()); err != nil {
		return err
	}
	if len(receipt.Eras)+len(receipt.Steps) == 0 {
		return v.VerifyFinality(receipt.Finality)
	}
	return describeFinalityError(receipt.Finality, v.runSession(0, func(s session) error {
		return s.verifyBlock(receipt.Finality, receipt.Eras, receipt.Steps)
	}))
}

func isSameJustification(left, right *types.Justification) bool {
	return left.Header == right.Header && slices.EqualFunc(left.Certificates, right.Certificates, func(left, right types.Aggregate) bool {
		return left.Link == right.Link && left.Signature == right.Signature && bytes.Equal(left.Signers, right.Signers)
	})
}

// cloneJustification returns a deep copy, so that a caller cannot change a
// cache entry.
func cloneJustification(original *types.Justification) types.Justification {
	certificates := slices.Clone(original.Certificates)
	for index := range certificates {
		certificates[index].Signers = bytes.Clone(certificates[index].Signers)
	}
	return types.Justification{Header: original.Header, Certificates: certificates}
}
