// Package backoff computes the delays between retries. It has no clock.
package backoff

import (
	"math"
	"math/rand/v2"
	"time"
)

// Unlimited is the Max of a Policy whose caller limits the number of retries.
const Unlimited = time.Duration(math.MaxInt64 / 2)

// Policy is an exponential backoff: each delay is twice the previous one, from Initial up to Max.
// If Initial exceeds Max, every delay is Initial.
type Policy struct{ Initial, Max time.Duration }

// GetNextDelay returns the delay that follows previous, which is zero before the first retry.
func (p Policy) GetNextDelay(previous time.Duration) time.Duration {
	return max(min(2*previous, p.Max), p.Initial)
}

// GetDelay returns the delay that follows retryCount earlier ones.
func (p Policy) GetDelay(retryCount int) time.Duration {
	delay := p.Initial
	for ; retryCount > 0 && delay < p.Max; retryCount-- {
		delay = p.GetNextDelay(delay)
	}
	return delay
}

// ApplyJitter returns a uniform random duration from delay/2 to delay. It uses the global random
// source, so the deterministic replica must not call it.
func ApplyJitter(delay time.Duration) time.Duration { return delay - rand.N(delay/2+1) }
