package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/types"
)

// The sizes of these tests are a 32nd of the real ones.
const (
	lagTuningDivisor, lagFloorBytes = 32, 4_400_000 / lagTuningDivisor
	lagPeakBytes                    = 8 * lagFloorBytes
	lagLimitBlocks                  = 4
)

// lagScript has ten validators. The first four take the load, and the last three may be slow.
type lagScript struct {
	*Script
	clientHosts, fastHosts, slowHosts []*Host
	// maxLagBlocks is the most that a running host has lacked.
	maxLagBlocks uint64
	settledBytes int
}

func startLagScript(t *testing.T, config Config) *lagScript {
	config.TuningDivisor, config.FloorBytesPerSlot = lagTuningDivisor, lagFloorBytes
	if config.Stakes == nil {
		config.Stakes = EqualStakes(10)
	}
	s := &lagScript{Script: startScript(t, config)}
	s.clientHosts, s.fastHosts, s.slowHosts = s.Hosts[:4], s.Hosts[4:7], s.Hosts[7:]
	s.Hosts[0].Replica().Chain.Subscribe(func(finalized *ledger.Finalized) { s.settledBytes += finalized.Block.CountBatchBytes() })
	return s
}

// offerLoad submits offeredBytes per slot without retries, and returns the bytes per slot that have settled.
func (s *lagScript) offerLoad(offeredBytes, slotCount int) int {
	const stepsPerSlot = 16
	sentBytes := 0
	s.settledBytes = 0
	for step := range slotCount * stepsPerSlot {
		for s.RunFor(Slot / stepsPerSlot); sentBytes < (step+1)*offeredBytes/stepsPerSlot; {
			h := drawElement(s.random, s.clientHosts...)
			submitted := parseRequest(s.signMemberTransfers(int(h.Node), 4, true))
			h.addTransaction(submitted)
			sentBytes += len(submitted.transaction.Bytes)
		}
		for _, h := range s.listHosts((*Host).IsRunning) {
			s.maxLagBlocks = max(s.maxLagBlocks, s.Height()-h.Height())
		}
	}
	return s.settledBytes / slotCount
}

// The slow validators carry less than half of the peak.
func TestOutageAfterAPeakDoesNotStopFinality(t *testing.T) {
	for name, limits := range map[string]Limits{
		"cores": {CoreCount: 0.004}, "links": {LinkBitsPerSecond: 1.5e6}, "disks": {DiskBytesPerSecond: 200e3},
	} {
		t.Run(name, func(t *testing.T) {
			var config Config
			if limits.DiskBytesPerSecond > 0 {
				config.Hardware = &Hardware{Directory: t.TempDir()}
			}
			s := startLagScript(t, config)
			for _, h := range s.slowHosts {
				h.Limits = limits
			}
			settledBytes := s.offerLoad(lagPeakBytes, 16)
			if s.maxLagBlocks > lagLimitBlocks || settledBytes < lagFloorBytes {
				t.Errorf("the lag reached %d blocks at %d bytes per slot, expected at most %d blocks and at least %d bytes",
					s.maxLagBlocks, settledBytes, lagLimitBlocks, lagFloorBytes)
			}
			for _, h := range s.fastHosts {
				h.Kill()
			}
			var maxGap time.Duration
			for range 4 {
				startedAt := s.Elapsed()
				s.requireFinalityWithin(finalityTarget)
				maxGap = max(maxGap, s.Elapsed()-startedAt)
			}
			t.Logf("%d bytes per slot, a lag of %d blocks, and a gap of %v", settledBytes, s.maxLagBlocks, maxGap)
		})
	}
}

// No block has shown the lag yet, and the disseminators have had the time to publish several blocks' worth.
func TestOutageAtTheStartOfAPeakDoesNotStopFinality(t *testing.T) {
	for _, coreCount := range []float64{0.003, 0.004} {
		for slotCount := 1; slotCount <= 3; slotCount++ {
			t.Run(fmt.Sprint(coreCount, "/", slotCount), func(t *testing.T) {
				s := startLagScript(t, Config{})
				for _, h := range s.slowHosts {
					h.Limits.CoreCount = coreCount
				}
				s.offerLoad(lagPeakBytes, slotCount)
				for _, h := range s.fastHosts {
					h.Kill()
				}
				for range 4 {
					s.requireFinalityWithin(finalityTarget)
				}
			})
		}
	}
}

// claimLag makes hosts state a height that is three blocks too low.
func (s *lagScript) claimLag(hosts ...*Host) {
	const heightOffset, lagBlocks = 1, 3
	s.WaitForBlocks(lagBlocks, s.Hosts...)
	s.onSend = func(m *Message) {
		if m.Kind == wire.KindPresence && slices.Contains(hosts, m.From) {
			m.Payload = slices.Clone(m.Payload)
			binary.BigEndian.PutUint64(m.Payload[heightOffset:], m.From.Height()-lagBlocks)
		}
	}
}

func TestFalseClaimsOfLagLeaveTheFloor(t *testing.T) {
	s := startLagScript(t, Config{Byzantine: types.NewBitmap(7, 8, 9)})
	s.claimLag(s.slowHosts...)
	s.offerLoad(lagPeakBytes, 4)
	if settledBytes := s.offerLoad(lagPeakBytes, 8); settledBytes < lagFloorBytes || settledBytes > 2*lagFloorBytes {
		t.Errorf("%d bytes per slot have settled, expected from %d to twice that", settledBytes, lagFloorBytes)
	}
}

func TestLagOfTheToleratedStakeOrAnOutageCostsNoRate(t *testing.T) {
	s := startLagScript(t, Config{Stakes: append(EqualStakes(9), 200), Byzantine: types.NewBitmap(9)})
	s.claimLag(s.Hosts[9])
	s.offerLoad(lagPeakBytes/2, 4)
	s.Isolate(s.Hosts[8])
	if settledBytes := s.offerLoad(lagPeakBytes/2, 8); settledBytes < lagPeakBytes/2*9/10 {
		t.Errorf("%d bytes per slot have settled, expected about %d", settledBytes, lagPeakBytes/2)
	}
}

// The slow validator has 2% of the stake, which a quorum needs once a third has failed.
func TestSmallSlowValidatorStaysNearTheTip(t *testing.T) {
	knownissue.ExpectFailure(t, "A peak can leave the smallest or slowest validators behind.", "the lag reached", func(t *testing.T) {
		s := startLagScript(t, Config{Stakes: append(EqualStakes(9), 200)})
		s.Hosts[9].Limits.CoreCount = 0.002
		if s.offerLoad(lagPeakBytes/2, 8); s.maxLagBlocks > lagLimitBlocks {
			t.Errorf("the lag reached %d blocks, expected at most %d", s.maxLagBlocks, lagLimitBlocks)
		}
	})
}

// The links of the returning validators are so narrow that they need about ten slots to catch up.
func TestReturnFromAnOutageKeepsASteadyRate(t *testing.T) {
	const offeredBytes = 3 * lagFloorBytes
	s := startLagScript(t, Config{})
	s.offerLoad(offeredBytes, 4)
	for _, h := range s.slowHosts {
		h.Kill()
	}
	s.offerLoad(offeredBytes, 20)
	for _, h := range s.slowHosts {
		h.Limits.LinkBitsPerSecond = 3e6
		h.Start()
	}
	if settledBytes := s.offerLoad(offeredBytes, 10); settledBytes < offeredBytes*9/10 {
		t.Errorf("%d bytes per slot have settled during the catch-up, expected about %d", settledBytes, offeredBytes)
	}
	s.offerLoad(offeredBytes, 4)
	if lagBlocks := s.Height() - s.slowHosts[0].Height(); lagBlocks > lagLimitBlocks {
		t.Errorf("a returned validator lacks %d blocks, expected at most %d", lagBlocks, lagLimitBlocks)
	}
}

// All validators can carry the load, and the lag lasts for three slots.
func TestRateReturnsWithinFiveSlotsOfALag(t *testing.T) {
	const offeredBytes = 5 * lagFloorBytes
	s := startLagScript(t, Config{})
	s.offerLoad(offeredBytes, 6)
	s.claimLag(s.slowHosts...)
	s.offerLoad(offeredBytes, 3)
	s.onSend = nil
	s.offerLoad(offeredBytes, 5)
	if settledBytes := s.offerLoad(offeredBytes, 2); settledBytes < offeredBytes*9/10 {
		t.Errorf("%d bytes per slot have settled five slots after the lag, expected about %d", settledBytes, offeredBytes)
	}
}
