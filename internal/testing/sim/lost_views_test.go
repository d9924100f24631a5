package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const byzantineDelayIssue = "Byzantine leaders and disseminators can delay finality and transfers."

// waitForLeaders runs until all hosts have just entered a view whose leader and next leader satisfy isSuitable.
func (s *Script) waitForLeaders(isSuitable func(leader, next *Host) bool) (view types.View, leader, next *Host) {
	s.t.Helper()
	for {
		s.WaitForBlocks(1, s.Hosts...)
		view = s.Hosts[0].View()
		if leader, next = s.FindLeader(view), s.FindLeader(view+1); isSuitable(leader, next) {
			return view, leader, next
		}
	}
}

// requireFinalizedView ends the test unless the next finalized block is that of view.
func (s *Script) requireFinalizedView(view types.View, observer *Host) {
	s.t.Helper()
	s.WaitForBlocks(1, observer)
	if finalView := observer.Replica().Chain.Finality().LastLink().View(); finalView != view {
		s.t.Fatalf("the correct leader has lost view %d: the next block became final in view %d", view, finalView)
	}
}

// The previous leader has announced batches that their only other holder does not serve. It then reminds
// the next leader of a withheld batch, whose fetch must not wait behind those of the announced ones.
func TestReminderDoesNotWaitBehindItsSendersAnnouncements(t *testing.T) {
	const attemptCount, announcedCount, copyCount = 8, 500, 200
	s, faulty, correct := startWithSmallFaultyValidator(t, 7, 40*time.Millisecond)
	holder := correct[0]
	// The leader asks random peers for announced batches, so it does not find the holder in each attempt.
	for range attemptCount {
		view, previous, leader := s.waitForLeaders(func(leader, next *Host) bool { return leader != next && leader != holder && next != holder })
		undo := s.Drop(func(m *Message) bool {
			return (m.Kind == wire.KindRepairResponse && m.From == holder) || (m.Kind == wire.KindBatchReminder && m.From != previous)
		})
		faulty.publishBatchesTo(types.NewBitmap(previous.Node, holder.Node), faulty.Height(), s.buildEmptyBatches(announcedCount)...)
		s.requireFinalizedView(view, leader)
		transactions := bytes.Repeat(s.SignTransfer(int(faulty.Node), 1, s.generateID(), 1, s.Registry().Slot), copyCount)
		recipients := s.drawNodes(1).Subtract(types.NewBitmap(leader.Node, holder.Node))
		faulty.publishBatchesTo(recipients, faulty.Height(), &ledger.Batch{Bytes: transactions, CheckedHeight: faulty.Height()})
		s.requireFinalizedView(view+1, leader)
		undo()
		s.WaitForBlocks(6, s.Hosts...) // The batches expire.
	}
}

// Two faulty validators report batches, and approve nothing. So the quorum needs a validator that
// ignores their disseminator, and that has to fetch each of its small batches.
func TestValidatorFetchesManySmallBatchesWithinTheView(t *testing.T) {
	requireViewWithIgnoredBatches(t, 1000, 0)
}

// The validator cannot fetch a whole window of empty batches within the view, so the leader must order fewer.
func TestWindowOfSmallBatchesCostsNoView(t *testing.T) {
	requireViewWithIgnoredBatches(t, 2048, 0)
}

// Batches of 4 KiB are not small, and their repeated transfers cost the sender nothing.
func TestWindowOfPaddedBatchesCostsNoView(t *testing.T) {
	knownissue.ExpectFailure(t, "Byzantine leaders and disseminators can delay finality and transfers.", "the correct leader has lost view", func(t *testing.T) {
		requireViewWithIgnoredBatches(t, 2048, 4<<10)
	})
}

// requireViewWithIgnoredBatches publishes batchCount batches of at least minBatchBytes, which one validator must fetch.
func requireViewWithIgnoredBatches(t *testing.T, batchCount, minBatchBytes int) {
	t.Helper()
	s := startScript(t, Config{Stakes: EqualStakes(7), Byzantine: types.NewBitmap(5, 6), Latency: 40 * time.Millisecond})
	victim, faulty := s.Hosts[0], s.Hosts[6]
	view, leader, _ := s.waitForLeaders(func(leader, _ *Host) bool { return leader.isCorrect() && leader != victim })
	s.Drop(func(m *Message) bool { return m.Kind == wire.KindShares && m.From.isByzantine() })
	victim.Replica().Context.BlockNode(faulty.Node, types.ErrInvalidSignature)
	faulty.publishBatchesTo(s.drawNodes(1), faulty.Height(), s.buildPaddedBatches(faulty, batchCount, minBatchBytes)...)
	s.requireFinalizedView(view, leader)
}

// buildPaddedBatches fills each of batchCount batches to minBatchBytes with copies of one transfer of faulty.
func (s *Script) buildPaddedBatches(faulty *Host, batchCount, minBatchBytes int) []*ledger.Batch {
	batches := s.buildEmptyBatches(batchCount)
	if minBatchBytes > 0 {
		transfer := s.SignTransfer(int(faulty.Node), 1, s.generateID(), 1, s.Registry().Slot)
		for _, batch := range batches {
			batch.Bytes = bytes.Repeat(transfer, minBatchBytes/len(transfer)+1)
		}
	}
	return batches
}

// A faulty validator reports batches and approves nothing, so the quorum needs the validator that lacks
// them. It also offers them first and serves none, which must not occupy that validator's whole fetch window.
func TestFirstOffererDoesNotOccupyTheFetchWindow(t *testing.T) {
	requireViewWithSilentOfferer(t, 2200, 0)
}

// The limit on small batches does not apply to these, so only the rate of the fetches saves the view.
func TestValidatorFetchesManyPaddedBatchesWithinTheView(t *testing.T) {
	t.Run("ignored disseminator", func(t *testing.T) { requireViewWithIgnoredBatches(t, 700, 4<<10) })
	t.Run("silent first offerer", func(t *testing.T) { requireViewWithSilentOfferer(t, 2000, 4<<10) })
}

func requireViewWithSilentOfferer(t *testing.T, batchCount, minBatchBytes int) {
	t.Helper()
	s := startScript(t, Config{Stakes: EqualStakes(5), Byzantine: types.NewBitmap(4), Latency: 40 * time.Millisecond})
	victim, faulty := s.Hosts[0], s.Hosts[4]
	view, leader, _ := s.waitForLeaders(func(leader, _ *Host) bool { return leader.isCorrect() && leader != victim })
	s.Drop(func(m *Message) bool {
		if m.From == victim && m.To == faulty && m.Kind == wire.KindRepairInquiry {
			s.Schedule(0, func() { faulty.process.sendToNodes(types.NewBitmap(victim.Node), wire.KindRepairOffer, m.Payload) })
		}
		return m.From == faulty && (m.Kind == wire.KindShares || m.Kind == wire.KindRepairResponse)
	})
	recipients := s.drawNodes(1).Subtract(types.NewBitmap(victim.Node))
	faulty.publishBatchesTo(recipients, faulty.Height(), s.buildPaddedBatches(faulty, batchCount, minBatchBytes)...)
	s.requireFinalizedView(view, leader)
}

// The faulty leader shows its permit to one validator, whose timeout the view change does not need.
// The quorum of the next view needs that validator, which refuses a source below the permit.
func TestPermitThatOneValidatorHoldsCostsNoView(t *testing.T) {
	s := startScript(t, Config{Byzantine: types.NewBitmap(0), Latency: 5 * time.Millisecond})
	faulty := s.Hosts[0]
	view, _, leader := s.waitForLeaders(func(leader, next *Host) bool { return leader == faulty && next != faulty })
	victim := s.ListOthers(faulty, leader)[0]
	var proposal protocol.Proposal
	s.Drop(func(m *Message) bool {
		if m.From == faulty && m.Kind == wire.KindProposal {
			testnet.Must(0, codec.Decode(m.Payload, &proposal))
		}
		hasStatus := m.Kind == wire.KindTimeout || m.Kind == wire.KindStatus
		return (m.Kind == wire.KindShares && (m.From == faulty || m.To == faulty)) || (hasStatus && m.From == victim && m.From.View() == view)
	})
	s.WaitWithin(2*Slot, "permit", func() bool { return proposal.View == view && s.BuildProof(&proposal, StepPermitJ) != nil })
	s.Deliver(faulty, wire.KindAnnouncement, s.BuildProof(&proposal, StepPermitJ), victim)
	s.requireFinalizedView(view+1, leader)
}

// The seed's schedule has eight consecutive Byzantine leaders. Each proposes its block, and withholds its permit.
func TestConsecutiveByzantineLeadersDoNotExceedTheDeadline(t *testing.T) {
	knownissue.ExpectFailure(t, byzantineDelayIssue, "no finality within", func(t *testing.T) {
		const firstByzantineView = 34
		s := NewScript(t, Config{Seed: 828, Stakes: EqualStakes(22), Byzantine: types.NewBitmap(0, 1, 2, 3, 4, 5, 6)})
		s.WaitForView(firstByzantineView, s.Hosts...)
		s.Drop(func(m *Message) bool {
			return slices.Contains([]wire.Kind{wire.KindAnnouncement, wire.KindStatus, wire.KindTimeout}, m.Kind) && m.From.isByzantine()
		})
		s.requireFinalityWithin(finalityDeadline)
	})
}
