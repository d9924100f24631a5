package sim

import (
	"bytes"
	"testing"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

var fuzzConfig = Config{Stakes: []uint64{100, 1000, 1000, 1000, 10}, Byzantine: types.NewBitmap(0), SnapshotIntervalBlocks: 1}

// exerciseProtocols makes the Byzantine host 0 serve a restored validator, and take
// part in forwarding, repair, failover and slashing.
func (s *Script) exerciseProtocols() {
	s.exerciseRecovery()
	s.ShowVotes(s.Hosts[0], s.Hosts[0], Slot, s.SignDoubleVote(3, s.Hosts[0].Node))
	s.RunFor(2 * Slot)
	s.CheckConvergence()
}

func (s *Script) exerciseRecovery() {
	victim := s.Hosts[4]
	for range 8 {
		s.SubmitTransfer()
	}
	s.WaitForBlocks(15, s.Hosts[1:]...)
	heal := s.Cut([]*Host{victim}, s.Hosts[1:4])
	victim.Restore(Backup{})
	victim.Start()
	s.RunFor(4 * Slot)
	heal()
	s.AddHost(victim.Node).Start()
}

// collectPayloads returns the longest payload of each kind that two scripts send.
func collectPayloads(f *testing.F) (payloads [wire.KindCount][]byte) {
	recordPayload := func(m *Message) bool {
		if len(m.Payload) > len(payloads[m.Kind]) {
			payloads[m.Kind] = m.Payload
		}
		return false
	}
	// Another seed gives another network, whose certificates finalize nothing in the target.
	config := fuzzConfig
	config.Seed++
	s := NewScript(f, config)
	s.Drop(recordPayload)
	s.exerciseProtocols()

	s = NewScript(f, forkConfig)
	s.Drop(recordPayload)
	_, _, heal := s.splitPairs()
	s.RunFor(8 * Slot)
	heal()
	s.CheckForkReports(finalityDeadline)
	return payloads
}

// FuzzDispatch passes one message of any kind to all replicas in the middle of a
// view, from a Byzantine validator and from an observer that has disconnected.
func FuzzDispatch(f *testing.F) {
	for kind, payload := range collectPayloads(f) {
		f.Add(uint8(kind), payload)
	}
	f.Fuzz(func(t *testing.T, kind uint8, payload []byte) {
		s := NewScript(t, fuzzConfig)
		s.WaitForProof(s.FindViewLedBy(s.Hosts[1], s.Hosts[1].View()), StepPermitJ)
		for _, h := range s.Hosts[1:] {
			for _, sender := range []wire.Peer{s.Hosts[0].Peer(), {Node: types.FirstObserverID}} {
				if err := h.Replica().Context.Dispatch(sender, wire.Kind(kind), payload); err == nil && !wire.Kind(kind).IsValid() {
					t.Errorf("%v accepted a message of the unknown kind %d", h, kind)
				}
			}
		}
		s.CheckConvergence()
	})
}

// FuzzEditedMessages XORs mask into each message of one kind that a Byzantine validator
// sends. Unlike FuzzDispatch, it reaches the code behind nonces and request IDs.
func FuzzEditedMessages(f *testing.F) {
	for kind := range scaleSample(uint64(wire.KindCount) - 1) {
		f.Add(uint8(kind+1), uint16(15), []byte{0x41})
	}
	f.Fuzz(func(t *testing.T, kind uint8, offset uint16, mask []byte) {
		s := NewScript(t, fuzzConfig)
		s.Drop(func(m *Message) bool {
			if m.From.isByzantine() && m.Kind == wire.Kind(kind)%wire.KindCount && len(m.Payload) > 0 {
				m.Payload = bytes.Clone(m.Payload)
				for index, bits := range mask {
					m.Payload[(int(offset)+index)%len(m.Payload)] ^= bits
				}
			}
			return false
		})
		s.exerciseProtocols()
	})
}
