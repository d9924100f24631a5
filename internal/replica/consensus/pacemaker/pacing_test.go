package pacemaker

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

// runToTimeout enters a view whose leader is down, and returns the time until its timeout.
func (s *script) runToTimeout(certificateCount int) time.Duration {
	s.health[0] = peers.Down
	s.enterViewOf(0)
	startedAt := s.now
	for {
		actions := s.Advance(Input{Now: s.now, CertificateCount: certificateCount})
		if actions.Sign {
			return s.now - startedAt
		}
		s.now = actions.AdvanceBy
	}
}

func TestBlockCannotReachTheLimitOfCertificates(t *testing.T) {
	const year = 365 * 24 * time.Hour
	s := newScript(t)
	// A validator may learn of only every second certificate before it times out.
	for count := 1; s.now < 10*year; count += 2 {
		if count >= types.MaxCertificatesPerBlock {
			t.Fatalf("a block has %d certificates after %v", count, s.now)
		}
		if delay := s.runToTimeout(count); (delay == 0) != (count < s.tuning.UnpacedCertificates) {
			t.Fatalf("with %d certificates the timeout took %v", count, delay)
		}
	}
}

func TestOnlyANewCertificatePostponesATimeout(t *testing.T) {
	s := newScript(t)
	count := s.tuning.UnpacedCertificates + 100
	if first, repeated, final := s.runToTimeout(count), s.runToTimeout(count), s.runToTimeout(0); first == 0 || repeated != 0 || final != 0 {
		t.Errorf("timeouts took %v, %v without a new certificate, and %v after finality; expected a delay only for the first", first, repeated, final)
	}
}
