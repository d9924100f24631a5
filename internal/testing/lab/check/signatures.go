package check

import (
	"runtime"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/types"
)

const ciphersuite = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"

// validityCacheSize holds the aggregates of 32,768 submitted evidence records.
const validityCacheSize = 1 << 16

// verifier checks votes and proofs, starting from genesis. Once all keys and
// eras are added, it is safe for concurrent use.
type verifier struct {
	genesisHash types.Hash
	keys        map[types.NodeID]*curve.G1Affine
	// sets has several elements for an era only after a fork.
	sets map[uint64][]*validatorSet
	// validity caches isValidAggregate by the hash of the aggregate.
	validity *lru.Cache[types.Hash, bool]
}

func newVerifier(genesis *types.Genesis) *verifier {
	v := &verifier{genesisHash: hashGenesis(genesis), keys: map[types.NodeID]*curve.G1Affine{}, sets: map[uint64][]*validatorSet{}}
	v.validity, _ = lru.New[types.Hash, bool](validityCacheSize) // Only a size below 1 is an error.
	founders := &validatorSet{members: map[types.NodeID]types.Validator{}}
	for index, founder := range genesis.Validators {
		founders.members[types.NodeID(index)] = types.Validator{Index: types.NodeID(index), Key: founder.Key, Stake: founder.Deposit}
	}
	v.addSet(founders)
	return v
}

// addKey keeps a validator's first key, since indexes are never reused. An invalid key verifies nothing.
func (v *verifier) addKey(validator types.NodeID, key [48]byte) {
	if v.keys[validator] != nil {
		return
	}
	point := new(curve.G1Affine)
	if _, err := point.SetBytes(key[:]); err == nil && !point.IsInfinity() {
		v.keys[validator] = point
	}
}

func (v *verifier) hashVote(link types.Link) (curve.G2Affine, error) {
	return curve.HashToG2(newLayout("vote").addHashes(v.genesisHash).addLink(link), []byte(ciphersuite))
}

func (v *verifier) isValidAggregate(aggregate *types.Aggregate) bool {
	key := layout(nil).addAggregates(*aggregate).computeHash()
	isValid, isCached := v.validity.Get(key)
	if !isCached {
		isValid = aggregate.Link.Source.Round < aggregate.Link.Target.Round && v.verifySignature(aggregate)
		v.validity.Add(key, isValid)
	}
	return isValid
}

// verifyConcurrently fills the cache of isValidAggregate on all cores.
func (v *verifier) verifyConcurrently(aggregates []types.Aggregate) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range aggregates {
		group.Go(func() error {
			v.isValidAggregate(&aggregates[index])
			return nil
		})
	}
	_ = group.Wait() // No goroutine returns an error.
}

// verifySignature is FastAggregateVerify. SetBytes includes the subgroup check.
func (v *verifier) verifySignature(aggregate *types.Aggregate) bool {
	var sum curve.G1Jac
	for _, signer := range listSigners(aggregate.Signers) {
		if v.keys[signer] == nil {
			return false
		}
		sum.AddMixed(v.keys[signer])
	}
	key := new(curve.G1Affine).FromJacobian(&sum)
	var signature curve.G2Affine
	if _, err := signature.SetBytes(aggregate.Signature[:]); err != nil || key.IsInfinity() {
		return false
	}
	message, err := v.hashVote(aggregate.Link)
	if err != nil {
		return false
	}
	_, _, generator, _ := curve.Generators()
	isValid, err := curve.PairingCheck([]curve.G1Affine{*key, *generator.Neg(&generator)}, []curve.G2Affine{message, signature})
	return isValid && err == nil
}

func classifyConflict(a, b types.Link) types.Conflict {
	switch {
	case a != b && a.Target.Round == b.Target.Round:
		return types.DoubleVote
	case a.Source.Round < b.Source.Round && b.Target.Round < a.Target.Round, b.Source.Round < a.Source.Round && a.Target.Round < b.Target.Round:
		return types.SurroundVote
	}
	return types.NoConflict
}

// provesOffense reports whether any of records has two valid, conflicting votes of validator.
func (v *verifier) provesOffense(validator types.NodeID, records ...types.Evidence) bool {
	for index := range records {
		first, second := &records[index].First, &records[index].Second
		if hasSigner(first.Signers, validator) && hasSigner(second.Signers, validator) &&
			classifyConflict(first.Link, second.Link) != types.NoConflict && v.isValidAggregate(first) && v.isValidAggregate(second) {
			return true
		}
	}
	return false
}
