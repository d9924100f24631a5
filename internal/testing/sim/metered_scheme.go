package sim

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/testing/testnet"
)

// maxCachedChecks is the capacity of the cache in package bls.
const maxCachedChecks = 8192

// meteredScheme counts the checks that would miss the cache of package bls.
type meteredScheme struct {
	bls.Scheme
	cache     *lru.Cache[bls.Signature, struct{}]
	missCount int
}

func newMeteredScheme(scheme bls.Scheme) *meteredScheme {
	return &meteredScheme{Scheme: scheme, cache: testnet.Must(lru.New[bls.Signature, struct{}](maxCachedChecks))}
}

func (s *meteredScheme) Verify(checks ...bls.Check) bool {
	for index := range checks {
		if _, isCached := s.cache.Get(checks[index].Signature); !isCached {
			s.cache.Add(checks[index].Signature, struct{}{})
			s.missCount++
		}
	}
	return s.Scheme.Verify(checks...)
}

// addCheckDuration delays done by Config.CheckDuration for each cache miss in work.
func (p *process) addCheckDuration(work, done func()) (meteredWork, delayedDone func()) {
	var missCount int
	meteredWork = func() {
		previousCount := p.scheme.missCount
		work()
		missCount = p.scheme.missCount - previousCount
	}
	return meteredWork, func() { p.After(time.Duration(missCount)*p.cluster.config.CheckDuration, done) }
}
