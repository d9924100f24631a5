package sim

import (
	"testing"

	"marlowe.example/marrow/internal/replica/wire"
)

// The leader alone has its permit(J) and has approved F, so it refuses every lower source. Its damaged disk keeps
// that permit without the block, which the others have only on their disks.
func TestOnlyHolderOfAPermitFetchesItsLostBlock(t *testing.T) {
	for name, forgetBlock := range map[string]func(*Script, []*Host){
		"mass restart": func(_ *Script, others []*Host) {
			others[0].Kill()
			others[0].Start()
			rebootHosts(others[1:])
		},
		"bare quorum after failed views": func(s *Script, others []*Host) {
			undo := s.DropLeaderMessages()
			s.WaitForView(others[0].View()+5, others...)
			others[0].Kill()
			undo()
		},
	} {
		t.Run(name, func(t *testing.T) {
			// The divisor makes blocks travel in pieces.
			s := startScript(t, Config{TuningDivisor: 64})
			view := s.Hosts[0].View()
			holder := s.FindLeader(view)
			others, backup := s.ListOthers(holder), holder.TakeBackup()
			for range 8 {
				s.SubmitTransfer()
			}
			undo := s.Drop(func(m *Message) bool {
				return m.From == holder && (m.Kind == wire.KindAnnouncement || m.Kind == wire.KindStatus || m.Kind == wire.KindTimeout)
			})
			permitted := s.WaitForProof(view, StepPermitJ)
			s.RunFor(ReactionTime)
			holder.restoreBlocks(backup)
			undo()
			forgetBlock(s, others)
			holder.Start()
			s.requireFinalityWithin(finalityTarget)
			if header := &permitted.Header; s.history.hashes[header.Height] != header.Hash() || header.OutcomeCount == 0 {
				t.Errorf("the permitted block %+v is empty or not final", header)
			}
		})
	}
}
