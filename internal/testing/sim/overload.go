package sim

import (
	"cmp"
	"math/rand/v2"
	"reflect"
	"regexp"
	"strings"

	"marlowe.example/marrow/internal/replica/tuning"
)

// drawLimits caps the links or the cores of some runs, so that a burst or a flood fills them for about a slot.
func drawLimits(random *rand.Rand) Limits {
	return Limits{
		LinkBitsPerSecond: drawElement(random, 0, 0, 0, 0, 0, 0, 2e6, 10e6),
		CoreCount:         drawElement(random, 0, 0, 0, 0, 0, 0, 0.02, 0.1),
	}
}

// drawUnequalLimits gives each founder the cores and the link of some other run. It has a random source of its own.
func (c *Config) drawUnequalLimits() {
	const stream, floorBytes = 12, 48 << 10
	random := rand.New(rand.NewPCG(c.Seed, stream))
	c.Limits, c.FloorBytesPerSlot = Limits{CoreCount: 1}, floorBytes
	for range c.Stakes {
		c.hostLimits = append(c.hostLimits, Limits{
			LinkBitsPerSecond: drawElement(random, 0, 0, 0, 10e6), CoreCount: drawElement(random, 1, 1, 0.1, 0.02),
		})
	}
}

func (c *Cluster) getUsualLimits(hostIndex int) Limits {
	if limits := c.config.hostLimits; hostIndex < len(limits) {
		return limits[hostIndex]
	}
	return c.config.Limits
}

// limitHost leaves h too little bandwidth or CPU time even for an idle chain.
func (s *scenario) limitHost(h *Host) {
	if s.drawBool(0.5) {
		h.Limits.LinkBitsPerSecond = drawElement(s.random, 20e3, 100e3, 500e3)
	} else {
		h.Limits.CoreCount = drawElement(s.random, 0.0003, 0.002)
	}
	s.recordEvent("limited_host", h, h.Limits)
	s.scheduleRepair(func() { h.Limits = s.getUsualLimits(h.index) })
}

// submitBurst sends large transactions to h, or to random hosts.
func (s *scenario) submitBurst(h *Host) {
	const maxTransactionCount, maxTransferCount = 16, 8
	s.recordEvent("transfer_burst")
	recipients := drawElement(s.random, []*Host{h}, s.Hosts)
	for range 1 + s.random.IntN(maxTransactionCount) {
		signed := s.signRandomTransfers(1+s.random.IntN(maxTransferCount), true)
		s.submitTimedTransfer(drawElement(s.random, recipients...), signed, waitDeadline)
	}
}

var boundPattern = regexp.MustCompile("^(Min|Max)")

func (c *Cluster) buildTuning() *tuning.Values {
	values := tuning.NewDefaults(Slot)
	if c.config.TuningDivisor > 1 {
		reduceTuning(reflect.ValueOf(values).Elem(), c.config.TuningDivisor)
	}
	values.Peers.MessageBudget.Burst = cmp.Or(c.config.MessageBurst, values.Peers.MessageBudget.Burst)
	values.Batches.FloorBytesPerSlot = cmp.Or(c.config.FloorBytesPerSlot, values.Batches.FloorBytesPerSlot)
	values.Views.UnpacedCertificates = cmp.Or(c.config.UnpacedCertificates, values.Views.UnpacedCertificates)
	if topology := &values.Topology; c.config.Degree > 0 {
		topology.Degree, topology.HubCount, topology.SpreadViewCount = c.config.Degree, 1, 1
		topology.IdleLifetime = 8 * Slot
	}
	return values
}

// reduceTuning divides the sizes and the bounds on counts in a struct of tuning values. One divisor for
// all keeps each minimum below its maximum. Delays, rates and ratios are unchanged.
func reduceTuning(values reflect.Value, divisor int64) {
	const minSizeBytes, minCount = 256, 2
	for field, value := range values.Fields() {
		switch {
		case value.Kind() == reflect.Struct:
			reduceTuning(value, divisor)
		case value.Kind() != reflect.Int:
		case strings.HasSuffix(field.Name, "Bytes"):
			value.SetInt(max(value.Int()/divisor, min(value.Int(), minSizeBytes)))
		case boundPattern.MatchString(field.Name) && !strings.Contains(field.Name, "BytesPer"):
			value.SetInt(max(value.Int()/divisor, min(value.Int(), minCount)))
		}
	}
}
