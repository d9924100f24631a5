package bls_test

import (
	"fmt"
	"testing"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/base/crypto/bls/blstest"
)

// BenchmarkVerify measures verification with warm key and message caches.
func BenchmarkVerify(b *testing.B) {
	first, _ := production.signCheck(b, "0", 0, 640)
	second, _ := production.signCheck(b, "1", 0, 640)
	large, _ := production.signCheck(b, "0", 0, 1000)
	var singles []bls.Check
	for seed := range uint64(256) {
		check, _ := production.signCheck(b, fmt.Sprint(seed%2), seed, 1)
		singles = append(singles, check)
	}
	run := func(name string, scheme bls.Scheme, clearsCache bool, checks ...bls.Check) {
		scheme.Verify(checks...)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if clearsCache {
					bls.ClearPassedChecks(scheme)
				}
				if !scheme.Verify(checks...) {
					b.Fatal("a valid check failed")
				}
			}
		})
	}
	run("1x1", bls.NewScheme(), true, singles[0])
	run("1x640", bls.NewScheme(), true, first)
	run("1x1000", bls.NewScheme(), true, large)
	run("2x640", bls.NewScheme(), true, first, second)
	others, _ := production.signCheck(b, "1", 1, 640)
	run("2x640_other_signers", bls.NewScheme(), true, first, others)
	run("256x1", bls.NewScheme(), true, singles...)
	run("cached640", bls.NewScheme(), false, first)
	fake, _ := implementation{blstest.NewScheme, blstest.NewSigner}.signCheck(b, "0", 0, 640)
	run("fake640", blstest.NewScheme(), false, fake)
	b.Run("coldKeys640", func(b *testing.B) {
		for b.Loop() {
			bls.NewScheme().Verify(first)
		}
	})
}

func BenchmarkAggregate640(b *testing.B) {
	check, shares := production.signCheck(b, "vote", 0, 640)
	scheme := bls.NewScheme()
	for b.Loop() {
		if signature, err := scheme.Aggregate(shares); signature != check.Signature {
			b.Fatalf("wrong aggregate: %v", err)
		}
	}
}

func BenchmarkSign(b *testing.B) {
	signer := generateSigner(1)
	for _, messageCount := range []int{1, 1000} {
		b.Run(fmt.Sprint("messages=", messageCount), func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				signer.Sign(fmt.Append(nil, index%messageCount))
			}
		})
	}
}
