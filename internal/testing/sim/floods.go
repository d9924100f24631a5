package sim

import (
	"fmt"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/slashing/enforcer"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
)

// maxFloodSlots bounds a flood whose withdrawal is never finalized.
const maxFloodSlots = 12

// flood is an offender that withdraws its deposit, and sends harmless votes and forged
// evidence until its offense has been shown.
type flood struct {
	*scenario
	offender       *Host
	nextRound      uint64
	remainingSlots int
}

func (s *scenario) floodAndExit(*Host) {
	byzantine := s.listHosts((*Host).isByzantine)
	if len(byzantine) == 0 || s.Counters["flood"] > 0 {
		return
	}
	f := &flood{scenario: s, offender: drawElement(s.random, byzantine...), nextRound: futureRound, remainingSlots: maxFloodSlots}
	if s.Registry().HasDeposit(f.offender.Node) && s.tryExit(f.offender.Node) {
		s.recordEvent("flood", f.offender)
		f.runSlot()
	}
}

// runSlot shows the offense in the last slot before the deadline for evidence.
func (f *flood) runSlot() {
	for _, h := range f.drawHosts(0.7) {
		f.floodHost(h)
	}
	validator := f.Registry().FindValidator(f.offender.Node)
	if validator.Bonded == 0 && f.Height()+1+types.MaxProtocolVersion().Rules().PayoutDelayBlocks >= validator.PayoutHeight {
		f.recordEvent("offense_after_flood")
		f.showToRandomHosts(f.signDoubleVoteFrom(2*futureRound, f.offender.Node), Slot/4)
	} else if f.remainingSlots--; f.remainingSlots > 0 {
		f.Schedule(Slot, f.runSlot)
	}
}

func (f *flood) floodHost(h *Host) {
	votes := f.signStrayVotes(f.offender.Node, f.nextRound, voteindex.MaxForwardedVotes)
	f.nextRound += uint64(len(votes))
	if f.offender.isResponsive() && f.drawBool(0.5) {
		f.offender.process.sendToNodes(types.NewBitmap(h.Node), wire.KindStrayVotes, codec.Encode(new(strayMessage(votes))))
	} else if h.isResponsive() {
		forged := f.signDoubleVoteFrom(f.nextRound, f.offender.Node)
		forged.Second.Signature = forged.First.Signature
		h.Replica().Enforcer.Submit(fmt.Sprint("flood ", f.remainingSlots), votes, []types.Evidence{forged}, func([]enforcer.Verdict) {})
	}
}

// futureRound is above every round that a test reaches.
const futureRound = 1 << 60

// signStrayVotes returns count votes of key for consecutive rounds from firstRound.
// No two such votes conflict.
func (c *Cluster) signStrayVotes(key types.NodeID, firstRound uint64, count int) (votes []types.Aggregate) {
	for round := firstRound; len(votes) < count; round++ {
		votes = append(votes, c.SignVotes(types.Link{Source: types.Checkpoint{Round: round - 1}, Target: types.Checkpoint{Round: round}}, key))
	}
	return votes
}

// signDoubleVoteFrom returns a double vote from sourceRound to the next round.
func (c *Cluster) signDoubleVoteFrom(sourceRound uint64, offender types.NodeID) types.Evidence {
	signVote := func(hash types.Hash) types.Aggregate {
		return c.SignVotes(types.Link{Source: types.Checkpoint{Round: sourceRound}, Target: types.Checkpoint{Round: sourceRound + 1, Hash: hash}}, offender)
	}
	return types.Evidence{First: signVote(types.Hash{1}), Second: signVote(types.Hash{2})}
}

type strayMessage []types.Aggregate

func (m *strayMessage) Code(c *codec.Coder) {
	codec.Slice(c, (*[]types.Aggregate)(m), voteindex.MaxForwardedVotes)
}
