package sim

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// maxRollbackTime bounds one rolling restore.
const maxRollbackTime = 6 * Slot

// restoreHost uses an old, an empty, a damaged or another host's disk. If the fault
// budget does not allow that, it only restarts the host.
func (s *scenario) restoreHost(h *Host) {
	if s.canRestore(h.Node) {
		backups := s.backups[drawElement(s.random, h, h, drawElement(s.random, s.Hosts...))]
		backup := drawElement(s.random, append([]Backup{{}}, backups...)...)
		if s.mode == ModeWithin && s.drawBool(0.25) {
			backup = s.damageBackup(h.TakeBackup())
		}
		h.Restore(backup)
	}
	s.restartHost(h)
}

// restoreMany restores any share of the stake at once, from backups of different ages. The intact
// hosts may be paused or cut off meanwhile.
func (s *scenario) restoreMany(*Host) {
	s.restoreWhenAllowed(s.drawHosts(drawElement(s.random, 0.4, 0.7, 0.9)), min(s.Elapsed()+2*Slot, s.faultsEndAt))
}

func (s *scenario) restoreWhenAllowed(hosts []*Host, deadline time.Duration) {
	if s.Elapsed() >= deadline {
		return
	}
	if !s.canRestoreTogether(hosts) {
		s.Schedule(tickInterval, func() { s.restoreWhenAllowed(hosts, deadline) })
		return
	}
	for _, h := range hosts {
		h.Restore(drawElement(s.random, append([]Backup{{}}, s.backups[h]...)...))
		s.restartHost(h)
	}
	if faulty := s.listFaulty(); !s.bounds.isBelowQuorum(faulty) {
		s.recordEvent("quorum_restored")
	} else if !s.bounds.isBelowThird(faulty) {
		s.recordEvent("third_restored")
	}
	for _, intact := range s.ListOthers(hosts...) {
		drawElement(s.random, s.pauseHost, s.slowHost, func(h *Host) { s.scheduleRepair(s.Isolate(h)) }, func(*Host) {})(intact)
	}
}

// runAfterPermit calls action once, when a host votes on a permit that it just got.
func (s *scenario) runAfterPermit(action func(voter, leader *Host)) {
	s.onVote = func(voter *Host, link types.Link) {
		if s.Elapsed() < s.faultsEndAt && s.drawBool(0.3) {
			s.onVote = nil
			action(voter, s.FindLeader(link.View()))
		}
	}
}

func (s *scenario) restoreAfterPermit(*Host) {
	s.runAfterPermit(func(voter, leader *Host) {
		s.recordEvent("fault_after_permit", voter)
		if s.drawBool(0.5) {
			s.scheduleRepair(s.Isolate(leader))
		}
		s.planCrash(voter, 3, func(Effect) bool { return true }, s.restoreHost)
	})
}

// rollback is a rolling restore. It cuts off a leader just after its permit, and
// restores the other hosts in turn, each as soon as the fault budget allows.
type rollback struct {
	*scenario
	backups   map[*Host]Backup
	remaining []*Host
	deadline  time.Duration
	// exposureTime, unless zero, is how long each host first acts on the proofs of its
	// view that the leader could send, while it reaches nobody.
	exposureTime time.Duration
}

func (s *scenario) restoreInTurn(*Host) {
	r := &rollback{scenario: s, backups: map[*Host]Backup{}, exposureTime: drawElement(s.random, 0, ReactionTime, ReactionTime, Slot)}
	for _, h := range s.Hosts {
		r.backups[h] = h.TakeBackup()
	}
	s.runAfterPermit(func(_, leader *Host) {
		delay := drawElement(s.random, 0, s.drawDuration(4*s.config.Latency))
		s.Schedule(min(delay, s.faultsEndAt-s.Elapsed()), func() {
			s.scheduleRepair(s.Isolate(leader))
			r.remaining, r.deadline = s.ListOthers(leader), min(s.Elapsed()+maxRollbackTime, s.faultsEndAt-r.exposureTime)
			r.restoreNext()
		})
	})
}

func (r *rollback) restoreNext() {
	if len(r.remaining) == 0 || r.Elapsed() >= r.deadline {
		return
	}
	index := r.random.IntN(len(r.remaining))
	h := r.remaining[index]
	if !r.canRestore(h.Node) {
		r.Schedule(r.drawDuration(Slot/200), r.restoreNext)
		return
	}
	r.remaining = slices.Delete(r.remaining, index, index+1)
	heal := r.Isolate(h)
	if r.exposureTime > 0 && h.isResponsive() {
		h.process.deliverProofs()
	}
	r.Schedule(r.exposureTime, func() {
		if r.canRestore(h.Node) {
			h.Restore(r.backups[h])
			h.Start()
		}
		heal()
		r.restoreNext()
	})
}

// deliverProofs dispatches each announcement of the process's view whose signatures
// exist. Any peer may relay one at any time.
func (p *process) deliverProofs() {
	proposal := p.cluster.FindProposal(p.turn.View)
	for step := StepPermitJ; proposal != nil && step < stepCount; step++ {
		if proof := p.cluster.BuildProof(proposal, step); proof != nil {
			if err := p.replica.Context.Dispatch(wire.Peer{Node: types.FirstObserverID}, wire.KindAnnouncement, codec.Encode(proof)); err != nil {
				p.Fail(err)
			}
		}
	}
}
