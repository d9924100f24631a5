package sim

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/wire"
)

const (
	maxSamplesPerKind = 8
	// prefixBytes hold a request ID or a nonce in the messages that have one.
	prefixBytes = 8
	// maxInjectionInterval is the longest time between two kinds under InjectMessages.
	maxInjectionInterval = Slot / 2
	maxFloodBytes        = 2 << 20
)

// kindSet is a set of message kinds.
type kindSet [wire.KindCount]bool

func (s *kindSet) listKinds() (kinds []wire.Kind) {
	for kind, isMember := range s {
		if isMember {
			kinds = append(kinds, wire.Kind(kind))
		}
	}
	return kinds
}

func drawKind(random *rand.Rand) wire.Kind { return wire.Kind(1 + random.IntN(int(wire.KindCount)-1)) }

// drawKinds returns a set that has each kind with the given probability, and at least one.
func drawKinds(random *rand.Rand, probability float64) (kinds kindSet) {
	for kind := wire.Kind(1); kind < wire.KindCount; kind++ {
		kinds[kind] = random.Float64() < probability
	}
	kinds[drawKind(random)] = true
	return kinds
}

// recordSample keeps payload as a basis for variants. It replaces a random sample, so that
// most are recent and some are old.
func (c *Cluster) recordSample(kind wire.Kind, payload []byte) {
	switch samples := &c.samples[kind]; {
	case !c.config.HasVariants:
	case slices.ContainsFunc(*samples, func(known []byte) bool { return bytes.Equal(known, payload) }):
	case len(*samples) < maxSamplesPerKind:
		*samples = append(*samples, payload)
	default:
		(*samples)[c.random.IntN(maxSamplesPerKind)] = payload
	}
}

// drawSample returns a payload of kind that a replica has sent or the adversary has built, or nil.
func (a *adversary) drawSample(kind wire.Kind) []byte {
	samples := a.cluster.samples[kind]
	if len(samples) == 0 || a.cluster.drawBool(0.3) {
		if built := a.buildPayload(kind); built != nil || len(samples) == 0 {
			return built
		}
	}
	return drawElement(a.random, samples...)
}

// drawVariant returns a payload of kind that is derived from original and the samples, and that
// has a valid signature of the adversary if it was edited.
func (a *adversary) drawVariant(kind wire.Kind, original []byte) []byte {
	c, variant := a.cluster, bytes.Clone(original)
	other := a.drawSample(kind)
	switch isEdited := a.editsFields && c.drawBool(0.7); {
	case other != nil && !isEdited:
		// Its proofs stay valid, and it answers the same request.
		if variant = bytes.Clone(other); isReply(kind) {
			copy(variant, original[:min(prefixBytes, len(original))])
		}
		return variant
	case len(other) == len(variant) && c.drawBool(0.3):
		// Messages of one length almost always have their fields at the same offsets.
		offset := a.random.IntN(len(variant) + 1)
		copy(variant[offset:], other[offset:])
	default:
		a.editField(variant)
	}
	return a.signPayload(kind, variant)
}

// editField changes one field in place. Integers are big-endian and mostly small, so it finds them by
// their leading zeros. Any other byte is part of a flag, a bitmap, a digest or a signature.
func (a *adversary) editField(payload []byte) {
	width := drawElement(a.random, 4, 8, 8)
	var integers [][]byte
	for index, zeroCount := 0, 0; index < len(payload); index++ {
		if payload[index] == 0 {
			zeroCount++
			continue
		}
		if zeroCount >= width-1 {
			integers = append(integers, payload[index+1-width:index+1])
		}
		zeroCount = 0
	}
	if len(integers) > 0 && a.cluster.drawBool(0.6) {
		integer := drawElement(a.random, integers...)
		value := uint64(integer[width-1])
		value = drawElement(a.random, 0, value-1, value+1, value+a.random.Uint64N(64), value<<12,
			math.MaxInt32, math.MaxInt64, math.MaxInt64+value, math.MaxUint64)
		copy(integer, binary.BigEndian.AppendUint64(nil, value)[8-width:])
	} else if len(payload) > 0 {
		// Headers have more distinct fields per byte than the data after them.
		const headerBytes = 128
		index := a.random.IntN(drawElement(a.random, len(payload), min(len(payload), headerBytes)))
		payload[index] ^= drawElement[byte](a.random, 1, 1<<a.random.IntN(8), math.MaxUint8)
	}
}

func (a *adversary) drawVariedKind() wire.Kind {
	for {
		if kind := drawKind(a.random); a.variedKinds[kind] {
			return kind
		}
	}
}

// sendVariants sends up to messageCount different messages of kind on each of endpoints.
func (a *adversary) sendVariants(kind wire.Kind, messageCount int, endpoints ...*endpoint) {
	for _, local := range endpoints {
		for sentCount, sentBytes := 0, 0; sentCount < messageCount && sentBytes < maxFloodBytes; sentCount++ {
			sample := a.drawSample(kind)
			if sample == nil {
				return
			}
			variant := a.drawVariant(kind, sample)
			sentBytes += len(variant)
			local.sendVariant(kind, variant)
		}
	}
}

func (a *adversary) injectPeriodically() {
	if a.hasBehavior(InjectMessages) {
		a.sendVariants(a.drawVariedKind(), 1, a.endpoints...)
	}
	a.After(a.cluster.drawDuration(maxInjectionInterval), a.injectPeriodically)
}

// floodMessages makes a Byzantine host send bursts of one kind to one peer or to all: a large one, or
// one per slot. Half of the floods are of the kinds that make the recipients hold, relay or fetch data.
func (s *scenario) floodMessages(*Host) {
	const totalMessageCount = 1024
	senders := s.listHosts(func(h *Host) bool { return h.isByzantine() && h.isResponsive() })
	if len(senders) == 0 || s.mode == ModeBeyond {
		return
	}
	sender, kind := drawElement(s.random, senders...).process, drawKind(s.random)
	if s.drawBool(0.5) {
		kind = drawElement(s.random, wire.KindBatch, wire.KindSegment, wire.KindBatchReminder, wire.KindTransactions)
	}
	burstCount, isForAllPeers := drawElement(s.random, 1, 4, 16), s.drawBool(0.5)
	s.recordEvent("message_flood", sender.host, kind, burstCount)
	// Later floods are smaller, which bounds the cost of a run.
	messageCount := totalMessageCount / burstCount / s.Counters["message_flood"]
	for delay := time.Duration(0); delay < min(time.Duration(burstCount)*Slot, s.faultsEndAt-s.Elapsed()); delay += Slot {
		sender.After(delay, func() {
			switch endpoints := sender.endpoints; {
			case len(endpoints) == 0:
			case isForAllPeers:
				sender.adversary.sendVariants(kind, 1+messageCount/len(endpoints), endpoints...)
			default:
				sender.adversary.sendVariants(kind, 1+messageCount, drawElement(s.random, endpoints...))
			}
		})
	}
}
