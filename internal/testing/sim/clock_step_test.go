package sim

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/testing/knownissue"
)

const startClocksIssue = "Block time follows the clocks with which a quorum starts."

func setClockOffsets(offset time.Duration, hosts ...*Host) {
	for _, h := range hosts {
		h.ClockOffset = offset
	}
}

// getBlockTimeLead returns how far the last block's time is ahead of the true time.
func (c *Cluster) getBlockTimeLead() time.Duration {
	return c.Genesis.SlotEnd(c.Registry().Slot).Sub(c.Genesis.Time) - c.Elapsed()
}

// restartHosts makes hosts start from their wall clocks.
func (s *Script) restartHosts(hosts ...*Host) {
	s.t.Helper()
	for _, h := range hosts {
		h.Kill()
		h.Start()
	}
	s.WaitForRole(peers.RoleActive, hosts...)
}

func (s *Script) expectPaymentAtLead(expected time.Duration) {
	s.t.Helper()
	s.WaitForBlocks(4, s.Hosts...)
	s.SubmitTransfer()
	s.WaitWithin(finalityTarget, "outcome of the transfer", func() bool { return !s.hasPendingRequest() })
	if lead := s.getBlockTimeLead(); lead > expected+Slot/4 || lead < expected-2*Slot {
		s.t.Fatalf("block time is ahead by %v, expected %v", lead, expected)
	}
}

func TestBlockTimeIgnoresAJumpOfAllClocks(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{time.Minute, largeClockJump} {
		s := NewScript(t, Config{})
		s.RunFor(loop.InitialClockSyncPeriod)
		setClockOffsets(offset, s.Hosts...)
		s.RunFor(50 * Slot)
		s.expectPaymentAtLead(0)
		s.restartHosts(s.Hosts[0])
		s.expectPaymentAtLead(0)
		setClockOffsets(0, s.Hosts...)
		s.expectPaymentAtLead(0)
	}
}

func TestValidatorFollowsAClockStepThatBlocksConfirm(t *testing.T) {
	s := startScript(t, Config{})
	s.RunFor(loop.InitialClockSyncPeriod)
	setClockOffsets(largeClockJump, s.Hosts...)
	s.restartHosts(s.Hosts[:3]...)
	s.WaitForBlocks(4, s.Hosts...)
	s.Hosts[0].Kill()
	s.WaitForBlocks(8, s.Hosts[1:]...)
	if lead := s.getBlockTimeLead(); lead < largeClockJump-2*Slot {
		t.Fatalf("block time is ahead by %v, expected %v", lead, largeClockJump)
	}
}

// After a power cut, machines can boot with a reset clock, which NTP corrects later.
func TestClocksThatStartBehindTheChainAreCorrectedWithoutARestart(t *testing.T) {
	s := startScript(t, Config{})
	for _, h := range s.Hosts {
		h.Kill()
	}
	s.RunFor(10 * time.Minute)
	setClockOffsets(-largeClockJump, s.Hosts...)
	for _, h := range s.Hosts {
		h.Start()
	}
	s.RunFor(loop.InitialClockSyncPeriod + 8*Slot)
	setClockOffsets(0, s.Hosts...)
	s.expectPaymentAtLead(0)
}

// The nodes cannot tell this run from a halt of that duration.
func TestBlockTimeIgnoresWrongClocksAtTheStart(t *testing.T) {
	knownissue.ExpectFailure(t, startClocksIssue, "block time is ahead by", func(t *testing.T) {
		s := startScript(t, Config{})
		setClockOffsets(largeClockJump, s.Hosts...)
		s.restartHosts(s.Hosts...)
		s.WaitForBlocks(2, s.Hosts...)
		setClockOffsets(0, s.Hosts...)
		s.expectPaymentAtLead(0)
	})
}

// No block can confirm the step, because the quorum needs the validator that withholds it.
func TestClockThatIsCorrectedDuringAHaltFollowsThePeers(t *testing.T) {
	s := startScript(t, Config{})
	s.Hosts[0].Kill()
	s.Hosts[1].Kill()
	s.RunFor(time.Minute)
	setClockOffsets(-20*time.Second, s.Hosts[1])
	s.Hosts[1].Start()
	s.RunFor(loop.InitialClockSyncPeriod)
	setClockOffsets(0, s.Hosts[1])
	s.RunFor(4 * Slot)
	if withheld := s.Hosts[1].Replica().Context.GetWithheldClockStep(); withheld != 0 {
		t.Fatalf("the validator withholds a step of %v, although its peers have the new time", withheld)
	}
	for range 20 {
		height := s.Height()
		s.WaitWithin(finalityTarget, "the next block", func() bool { return s.Height() > height })
	}
}

// expectPaymentAfterCorrection starts the hosts with alternating offsets, and corrects their clocks after correctionDelay.
func expectPaymentAfterCorrection(t *testing.T, offsets [2]time.Duration, correctionDelay time.Duration) {
	s := NewScript(t, Config{})
	for _, h := range s.Hosts {
		h.Kill()
	}
	s.RunFor(time.Hour)
	for index, h := range s.Hosts {
		h.ClockOffset = offsets[index%2]
		h.Start()
	}
	s.RunFor(correctionDelay)
	setClockOffsets(0, s.Hosts...)
	s.RunFor(4 * Slot)
	s.expectPaymentAtLead(0)
}

// After a power cut, NTP corrects each machine's clock by its own amount.
func TestPaymentsSettleAfterSlowClocksAreCorrected(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		offsets         [2]time.Duration
		correctionDelay time.Duration
	}{
		"equal offsets":              {[2]time.Duration{-10 * time.Minute, -10 * time.Minute}, time.Minute},
		"different offsets":          {[2]time.Duration{-40 * time.Second, -20 * time.Second}, time.Minute},
		"different offsets for long": {[2]time.Duration{-40 * time.Second, -20 * time.Second}, loop.InitialClockSyncPeriod + time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			expectPaymentAfterCorrection(t, test.offsets, test.correctionDelay)
		})
	}
}

// The nodes cannot tell this run from TestBlockTimeIgnoresAJumpOfAllClocks.
func TestLateCorrectionOfEquallySlowClocksIsFollowed(t *testing.T) {
	knownissue.ExpectFailure(t, startClocksIssue, "block time is ahead by -", func(t *testing.T) {
		expectPaymentAfterCorrection(t, [2]time.Duration{-time.Minute, -time.Minute}, loop.InitialClockSyncPeriod+time.Minute)
	})
}

// The nodes cannot tell this run from the correction of equally slow clocks.
func TestBlockTimeIgnoresAJumpSoonAfterTheStart(t *testing.T) {
	knownissue.ExpectFailure(t, startClocksIssue, "block time is ahead by", func(t *testing.T) {
		s := startScript(t, Config{})
		setClockOffsets(time.Minute, s.Hosts...)
		s.expectPaymentAtLead(0)
	})
}

func TestBlockTimeIgnoresAJumpAfterABackwardCorrection(t *testing.T) {
	t.Parallel()
	for name, earlierOffset := range map[string]time.Duration{"small error": 3 * time.Second, "error as large as the jump": largeClockJump} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{})
			for _, h := range s.Hosts {
				setClockOffsets(earlierOffset, h)
				s.RunFor(Slot)
				setClockOffsets(0, h)
			}
			s.RunFor(loop.InitialClockSyncPeriod)
			for _, h := range s.Hosts {
				setClockOffsets(largeClockJump, h)
				s.RunFor(5 * Slot)
			}
			s.expectPaymentAtLead(0)
		})
	}
}

// Block time has fallen back to the slow clocks before their correction.
func TestClocksReturnToATimeThatBlocksHaveConfirmed(t *testing.T) {
	s := startScript(t, Config{})
	setClockOffsets(-time.Minute, s.Hosts...)
	s.RunFor(loop.InitialClockSyncPeriod)
	setClockOffsets(0, s.Hosts...)
	s.expectPaymentAtLead(0)
}

func TestRebootAfterOppositeClockStepsNeedsNoConfirmation(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(1), PersistentKeys: listKeys(1)})
	for _, offset := range []time.Duration{4 * time.Hour, -4 * time.Hour} {
		setClockOffsets(offset, s.Hosts...)
		s.WaitForBlocks(2, s.Hosts...)
	}
	s.RunFor(Slot / 4)
	setClockOffsets(0, s.Hosts...)
	rebootHosts(s.Hosts)
	s.requireFinalityWithin(finalityTarget)
}
