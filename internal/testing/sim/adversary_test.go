package sim

import (
	"bytes"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/replica/wire"
)

// A failure for a new kind means that it needs a case in adversary_messages.go.
func TestAdversarySendsEveryKind(t *testing.T) {
	const drawCount, minDistinctCount = 64, 2
	config := fuzzConfig
	config.HasVariants = true
	s := startScript(t, config)
	s.exerciseRecovery()
	s.CheckConvergence()
	a, recipient := s.Hosts[0].process.adversary, s.Hosts[1].Replica().Context
	a.editsFields = true
	for kind := wire.Kind(1); kind < wire.KindCount; kind++ {
		if built := a.buildPayload(kind); built != nil {
			if err := recipient.Dispatch(a.peer, kind, built); err != nil {
				t.Errorf("buildPayload returned an invalid %v", err)
			}
		}
		accepted := map[string]bool{}
		for range drawCount {
			sample := a.drawSample(kind)
			if sample == nil {
				continue
			}
			variant := a.drawVariant(kind, sample)
			if err := recipient.Dispatch(a.peer, kind, variant); err == nil {
				accepted[string(variant)] = true
			} else if strings.Contains(err.Error(), "signature") {
				t.Errorf("signPayload returned an invalid %v", err)
			}
		}
		if len(accepted) < minDistinctCount {
			t.Errorf("the adversary has %d valid %v messages, expected at least %d",
				len(accepted), kind, minDistinctCount)
		}
	}
	s.CheckConvergence()
}

// A recipient can drop these kinds without an error. It relays only those with a valid signature.
func TestCorrectValidatorsRelayTheAdversarysSignedVariants(t *testing.T) {
	const variantCount = 64
	config := fuzzConfig
	config.Stakes, config.HasVariants = EqualStakes(7), true
	s := startScript(t, config)
	a := s.Hosts[0].process.adversary
	for _, kind := range []wire.Kind{wire.KindBatch, wire.KindCompressedBatch, wire.KindEnvelope} {
		isVariant, isRelayed := map[string]bool{}, false
		s.onSend = func(m *Message) { isRelayed = isRelayed || (m.From.isCorrect() && isVariant[string(m.Payload)]) }
		for range variantCount {
			variant := bytes.Clone(a.drawSample(kind))
			a.editField(variant)
			variant = a.signPayload(kind, variant)
			isVariant[string(variant)] = true
			drawElement(a.random, a.endpoints...).sendVariant(kind, variant)
		}
		s.WaitWithin(Slot/8, "a relayed "+kind.String(), func() bool { return isRelayed })
	}
}
