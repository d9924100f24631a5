package bls_test

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/base/crypto/bls/blstest"
)

func generateSigner(seed uint64) bls.Signer {
	key, err := bls.GenerateKey(rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}))
	if err != nil {
		panic(err)
	}
	return key
}

type implementation struct {
	newScheme func() bls.Scheme
	newSigner func(seed uint64) bls.Signer
}

var production = implementation{bls.NewScheme, generateSigner}

func runWithEachImplementation(t *testing.T, test func(*testing.T, implementation)) {
	t.Run("bls", func(t *testing.T) { test(t, production) })
	t.Run("blstest", func(t *testing.T) { test(t, implementation{blstest.NewScheme, blstest.NewSigner}) })
}

func (i implementation) signCheck(t testing.TB, message string, firstSeed, signerCount uint64) (bls.Check, []bls.Share) {
	check := bls.Check{Message: []byte(message)}
	var shares []bls.Share
	for index := range signerCount {
		signer := i.newSigner(firstSeed + index)
		check.Keys, shares = append(check.Keys, signer.PublicKey()), append(shares, signer.Sign(check.Message))
	}
	var err error
	if check.Signature, err = i.newScheme().Aggregate(shares); err != nil {
		t.Fatal(err)
	}
	return check, shares
}

func TestVerifyRejectsEveryMutationOfACachedCheck(t *testing.T) {
	runWithEachImplementation(t, func(t *testing.T, i implementation) {
		scheme := i.newScheme()
		valid, _ := i.signCheck(t, "vote", 0, 40)
		if !scheme.Verify() || !scheme.Verify(valid, valid) || !scheme.Verify(valid) {
			t.Fatal("a valid check failed")
		}
		var verifiers sync.WaitGroup
		for name, mutate := range map[string]func(*bls.Check){
			"message":      func(check *bls.Check) { check.Message = []byte("other") },
			"missing key":  func(check *bls.Check) { check.Keys = check.Keys[1:] },
			"repeated key": func(check *bls.Check) { check.Keys = append(check.Keys, check.Keys[0]) },
			"other key":    func(check *bls.Check) { check.Keys[39] = i.newSigner(99).PublicKey() },
			"zero key":     func(check *bls.Check) { check.Keys = append(check.Keys, bls.PublicKey{}) },
			"no keys":      func(check *bls.Check) { check.Keys = nil },
			"signature":    func(check *bls.Check) { check.Signature[95] ^= 1 },
		} {
			verifiers.Go(func() {
				check := valid
				check.Keys = slices.Clone(valid.Keys)
				mutate(&check)
				if scheme.Verify(check) || scheme.Verify(valid, check) {
					t.Errorf("mutation %q passed", name)
				}
			})
		}
		verifiers.Wait()
	})
}

// Swapped signatures have the correct sum, so only the random coefficients detect them.
func TestBatchRejectsSwappedSignatures(t *testing.T) {
	runWithEachImplementation(t, func(t *testing.T, i implementation) {
		var checks []bls.Check
		for seed := range uint64(40) {
			check, _ := i.signCheck(t, []string{"first", "second"}[seed%2], seed, 1)
			checks = append(checks, check)
		}
		for _, checkCount := range []int{2, 3, 39, 40} {
			scheme, swapped, last := i.newScheme(), slices.Clone(checks[:checkCount]), checkCount-1
			swapped[0].Signature, swapped[last].Signature = swapped[last].Signature, swapped[0].Signature
			if scheme.Verify(swapped...) || scheme.Verify(swapped[0]) || !scheme.Verify(checks[:checkCount]...) {
				t.Errorf("wrong result for a batch of %d checks", checkCount)
			}
		}
	})
}

// Checks of equal signers share a Miller loop.
func TestBatchOfEqualSignersRejectsSwappedSignatures(t *testing.T) {
	first, _ := production.signCheck(t, "first", 0, 5)
	second, _ := production.signCheck(t, "second", 0, 5)
	if !bls.NewScheme().Verify(first, second) {
		t.Error("two valid checks failed")
	}
	if first.Signature, second.Signature = second.Signature, first.Signature; bls.NewScheme().Verify(first, second) {
		t.Error("two checks with swapped signatures passed")
	}
}

func TestPossessionProofIsBoundToKeyAndDomain(t *testing.T) {
	runWithEachImplementation(t, func(t *testing.T, i implementation) {
		scheme, key, proof := i.newScheme(), i.newSigner(1).PublicKey(), i.newSigner(1).ProvePossession()
		check, _ := i.signCheck(t, string(key[:]), 1, 1)
		if !scheme.VerifyPossession(key, proof) || scheme.VerifyPossession(i.newSigner(2).PublicKey(), proof) {
			t.Error("the proof is not bound to its key")
		}
		if scheme.VerifyPossession(key, check.Signature) || scheme.Verify(bls.Check{Keys: check.Keys, Message: key[:], Signature: proof}) {
			t.Error("the signature and possession domains are interchangeable")
		}
	})
}

func TestBatchOfPossessionsRefusesExchangedProofs(t *testing.T) {
	runWithEachImplementation(t, func(t *testing.T, i implementation) {
		scheme, first, second := i.newScheme(), i.newSigner(1), i.newSigner(2)
		keys := []bls.PublicKey{first.PublicKey(), second.PublicKey()}
		if scheme.VerifyPossessions(keys, []bls.Signature{second.ProvePossession(), first.ProvePossession()}) {
			t.Error("two invalid proofs with a valid sum verify")
		}
		if !scheme.VerifyPossessions(keys, []bls.Signature{first.ProvePossession(), second.ProvePossession()}) {
			t.Error("two valid proofs do not verify")
		}
	})
}

func TestCombineEqualsAggregateOfAllShares(t *testing.T) {
	runWithEachImplementation(t, func(t *testing.T, i implementation) {
		first, _ := i.signCheck(t, "vote", 0, 2)
		second, _ := i.signCheck(t, "vote", 2, 3)
		all, _ := i.signCheck(t, "vote", 0, 5)
		if sum, err := i.newScheme().Combine(first.Signature, second.Signature); err != nil || sum != all.Signature {
			t.Errorf("Combine returned %s, %v; expected %s", sum, err, all.Signature)
		}
		if _, err := i.newScheme().Combine(first.Signature, bls.Signature{}); err == nil {
			t.Error("a malformed signature was combined")
		}
	})
}

func TestAggregateRejectsMalformedShares(t *testing.T) {
	runWithEachImplementation(t, func(t *testing.T, i implementation) {
		_, corrupted := i.signCheck(t, "vote", 0, 2)
		corrupted[1][191] ^= 1
		for index, shares := range [][]bls.Share{nil, {{}}, {{0xc0}}, corrupted} {
			if _, err := i.newScheme().Aggregate(shares); err == nil {
				t.Errorf("case %d was aggregated", index)
			}
		}
	})
}

func TestVerifyRejectsAggregateOutsideSubgroup(t *testing.T) {
	check, shares := production.signCheck(t, "vote", 0, 2)
	torsion := curve.GeneratePointNotInG2(*new(curve.E2).SetOne())
	var err error
	check.Signature, err = bls.NewScheme().Aggregate(append(shares, new(curve.G2Affine).FromJacobian(&torsion).RawBytes()))
	if err != nil || bls.NewScheme().Verify(check) {
		t.Fatalf("expected Aggregate to succeed and Verify to fail; Aggregate returned %v", err)
	}
}

func TestVerifyRejectsKeysThatSumToInfinity(t *testing.T) {
	key := generateSigner(1).PublicKey()
	negated := key
	negated[0] ^= 0x20
	if bls.NewScheme().Verify(bls.Check{Keys: []bls.PublicKey{key, negated}, Signature: bls.Signature{0xc0}}) {
		t.Fatal("the signature at infinity passed")
	}
}

func TestEncodingsRoundTrip(t *testing.T) {
	key := generateSigner(1).(*bls.SecretKey)
	if parsed, err := bls.ParseSecretKey(key.Bytes()); err != nil || parsed.Sign(nil) != key.Sign(nil) {
		t.Errorf("the secret key did not round-trip: %v", err)
	}
	if _, err := bls.ParseSecretKey([32]byte{0xff}); err == nil {
		t.Error("a scalar above the group order was accepted")
	}
	if _, err := bls.GenerateKey(bytes.NewReader(nil)); err == nil {
		t.Error("a key was generated without entropy")
	}
	check, _ := production.signCheck(t, "vote", 0, 2)
	encoded, _ := json.Marshal(check)
	var decoded bls.Check
	if err := json.Unmarshal(encoded, &decoded); err != nil || !bls.NewScheme().Verify(decoded) {
		t.Errorf("the check did not round-trip: %v", err)
	}
}

func FuzzOnlyTheValidEncodingVerifies(f *testing.F) {
	valid, shares := production.signCheck(f, "vote", 0, 1)
	f.Add(shares[0][:])
	f.Add(valid.Signature[:])
	scheme := bls.NewScheme()
	f.Fuzz(func(t *testing.T, data []byte) {
		var share bls.Share
		copy(share[:], data)
		aggregate, _ := scheme.Aggregate([]bls.Share{share})
		for _, signature := range []bls.Signature{aggregate, bls.Signature(share[:96])} {
			if scheme.Verify(bls.Check{Keys: valid.Keys, Message: valid.Message, Signature: signature}) != (signature == valid.Signature) {
				t.Fatalf("wrong result for signature %s", signature)
			}
		}
	})
}

// A peer's forged proof can have types.MaxCertificatesPerBlock certificates.
func TestVerifyStopsSoonAfterTheFirstInvalidCheck(t *testing.T) {
	const checkCount, maxProcessedCount = 32, 4
	forged, _ := production.signCheck(t, "message", 0, 1)
	checks := slices.Repeat([]bls.Check{forged}, checkCount)
	for index := range checks {
		checks[index].Keys = []bls.PublicKey{generateSigner(uint64(index + 1)).PublicKey()}
	}
	scheme := bls.NewScheme()
	if isValid := scheme.Verify(checks...); isValid || bls.CountCachedKeys(scheme) > maxProcessedCount {
		t.Fatalf("Verify returned %v after %d checks, expected false after at most %d", isValid, bls.CountCachedKeys(scheme), maxProcessedCount)
	}
}

func TestVerifyRejectsAnInvalidCheckAtAnyIndex(t *testing.T) {
	checks := make([]bls.Check, 22)
	for index := range checks {
		checks[index], _ = production.signCheck(t, "message", uint64(index), 1)
	}
	for _, index := range []int{3, 4, 19, 20, 21} {
		forged := slices.Clone(checks)
		forged[index].Message = []byte("other")
		if scheme := bls.NewScheme(); scheme.Verify(forged...) || !scheme.Verify(checks...) {
			t.Errorf("Verify does not distinguish an invalid check at index %d from a valid one", index)
		}
	}
}
