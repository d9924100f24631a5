package api

import (
	"hash/maphash"
	"net/http"
	"sync/atomic"

	"marlowe.example/marrow/apitypes"
)

const (
	refusalSlotCount = 1 << 17
	// fingerprintBytes of a body include the first ID and, for a single transfer, its signature.
	fingerprintBytes = 512
)

// refusalMemory recognizes the retries of clients that do not send apitypes.RetryHeader. It keeps a fingerprint of
// each refused body until another one takes its slot. It is safe for concurrent use.
type refusalMemory struct {
	seed  maphash.Seed
	slots []atomic.Uint32
}

// submissionAttempt describes a submission whose body has started to arrive. The zero value is a first attempt.
type submissionAttempt struct {
	isRetry     bool
	slot        *atomic.Uint32
	fingerprint uint32
}

func newRefusalMemory() refusalMemory {
	return refusalMemory{seed: maphash.MakeSeed(), slots: make([]atomic.Uint32, refusalSlotCount)}
}

// describeAttempt takes the prefix of the body of r.
func (m *refusalMemory) describeAttempt(r *http.Request, prefix []byte) submissionAttempt {
	hash := maphash.Bytes(m.seed, prefix[:min(len(prefix), fingerprintBytes)])
	attempt := submissionAttempt{slot: &m.slots[hash%refusalSlotCount], fingerprint: uint32(hash>>32) | 1}
	attempt.isRetry = r.Header.Get(apitypes.RetryHeader) == "true" || attempt.slot.Load() == attempt.fingerprint
	return attempt
}

// recordAnswer remembers whether the next request with this body is a retry.
func (a *submissionAttempt) recordAnswer(isOverloaded bool) {
	if a.slot != nil && isOverloaded {
		a.slot.Store(a.fingerprint)
	} else if a.slot != nil && a.isRetry {
		a.slot.CompareAndSwap(a.fingerprint, 0)
	}
}
