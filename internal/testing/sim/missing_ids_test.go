package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// startWithMissingIDs returns ten validators, of which host 4 lacks the old IDs until undo is called.
func startWithMissingIDs(t *testing.T, byzantine types.Bitmap) (s *Script, undo func()) {
	s = NewScript(t, selectVersion4(Config{Stakes: EqualStakes(10), Byzantine: byzantine, Exempt: []Property{PropertyLiveness}}))
	s.forgetInvoice(0)
	return s, replaceIDs(missingIDs{}, s.Hosts[4])
}

// submitInvoices submits count transfers with new IDs to host 0, and returns the last one.
func (s *Script) submitInvoices(prefix string, count int) (last *request) {
	for index := range count {
		last = s.signInvoice(fmt.Sprint(prefix, "-", index))
		s.Hosts[0].submitRequest(last)
	}
	return last
}

// 300 transfers are enough for validators to demand them of a leader.
func TestPendingPaymentsFailNoViewWhileTheQuorumNeedsAValidatorWithoutIDs(t *testing.T) {
	t.Parallel()
	for _, transferCount := range []int{1, 300} {
		t.Run(fmt.Sprint(transferCount), func(t *testing.T) {
			t.Parallel()
			s, undo := startWithMissingIDs(t, nil)
			for _, h := range s.Hosts[7:] {
				h.Kill()
			}
			s.WaitForBlocks(20, s.Hosts[:7]...) // Absent validators lead no view.
			added, witness := s.submitInvoices("new", transferCount), s.Hosts[0]
			firstView, firstHeight := witness.View(), witness.Height()
			s.RunFor(30 * Slot)
			if viewCount, heightCount := uint64(witness.View()-firstView), witness.Height()-firstHeight; viewCount != heightCount || heightCount < 29 {
				t.Errorf("30 slots have %d blocks and %d views, expected one of each per slot", heightCount, viewCount)
			}
			if s.history.usedIDs[added.id] {
				t.Error("a payment has settled without a quorum that has the old IDs")
			}
			if listed := witness.Replica().Pipeline.ListValidatorsWithoutIDs(); !slices.Equal(listed, []types.NodeID{4}) {
				t.Errorf("payments wait for the IDs of %v, expected validator 4", listed)
			}
			undo()
			s.WaitWithin(4*Slot, "outcome of the new ID", func() bool { return s.history.usedIDs[added.id] })
		})
	}
}

func TestValidatorWithoutIDsThatNoQuorumNeedsDelaysNoPayment(t *testing.T) {
	t.Parallel()
	s, _ := startWithMissingIDs(t, nil)
	for index := range 10 {
		added := s.submitInvoices(fmt.Sprint("new-", index), 1)
		s.WaitWithin(4*Slot, "outcome of the new ID", func() bool { return s.history.usedIDs[added.id] })
	}
	if listed := s.Hosts[0].Replica().Pipeline.ListValidatorsWithoutIDs(); listed != nil {
		t.Errorf("payments wait for the IDs of %v, expected no wait", listed)
	}
}

func TestFinalityContinuesIfWithheldApprovalsMakeTheQuorumNeedAValidatorWithoutIDs(t *testing.T) {
	t.Parallel()
	for name, lead := range map[string]time.Duration{"right block time": 0, "block time ahead": time.Hour} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _ := startWithMissingIDs(t, types.NewBitmap(7, 8, 9))
			if lead > 0 {
				setClockOffsets(lead, s.Hosts...)
				s.WaitForBlocks(3, s.Hosts...)
				setClockOffsets(0, s.Hosts...)
				s.WaitForBlocks(3, s.Hosts...)
			}
			s.Drop(func(m *Message) bool { return m.From.isByzantine() && m.Kind != wire.KindPresence })
			s.submitInvoices("new", 1)
			for range 20 {
				height := s.Height()
				s.WaitWithin(8*Slot, "next block", func() bool { return s.Height() > height })
			}
		})
	}
}
