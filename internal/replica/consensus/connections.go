package consensus

import (
	"slices"

	"marlowe.example/marrow/types"
)

// leadViewCount views before its own, a leader dials the validators that have not dialed it.
const leadViewCount = 2

// RequestLeaders requests the connections to the coming leaders, and on a leader those to all nodes.
// It returns the leaders that are needed soon.
func (e *Engine) RequestLeaders() (urgent types.Bitmap) {
	values, demand, view := &e.ctx.Tuning().Topology, e.Peers.Demand, e.turn.View
	next := e.listLeaders(view, values.UrgentViewCount)
	urgent = types.NewBitmap(slices.Concat(next, e.pacemaker.ListMonitoredLeaders())...)
	if !demand.IsSparse() {
		return urgent
	}
	if slices.ContainsFunc(next[:min(len(next), leadViewCount+1)], e.Peers.IsSelf) {
		demand.RequestAll()
	}
	demand.Request(slices.Collect(urgent.All())...)
	// Any block can end its era. Nobody leads the first view of the next.
	demand.Request(e.listLeaders(types.FirstView(view.Era()+1)+1, values.UrgentViewCount-1)...)
	// After a restart, the others wait for the first block.
	if e.Peers.Role().CanVote() && e.slots.getTimeUntilFreeSlot() > -e.ctx.Slot {
		spreadCount := int(e.Peers.SelfPeer().Node) % (values.SpreadViewCount + 1)
		demand.Request(e.listLeaders(view+types.View(values.UrgentViewCount), spreadCount)...)
		demand.Request(e.listLeaders(types.FirstView(view.Era()+2)+1, values.UrgentViewCount/2)...)
		// Any block can change who is absent (rule 5), and so the leader of the very next view.
		if silent := e.Peers.Coverage.ListSilentVoters(); len(silent) > 0 {
			for offset := range types.View(values.UrgentViewCount) {
				demand.Request(e.turn.ListPossibleLeaders(view+offset, silent)...)
			}
		}
	}
	return urgent
}

func (e *Engine) listLeaders(first types.View, count int) []types.NodeID {
	leaders := make([]types.NodeID, count)
	for offset := range leaders {
		leaders[offset] = e.turn.FindLeader(first + types.View(offset))
	}
	return leaders
}
