package check

import (
	"slices"
	"strconv"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/testing/lab/record"
)

// registrationDeadlineSlots of finality after its return, a key's only node counts as registered
// whatever it reports. So a node that never registers cannot excuse a later stall.
const registrationDeadlineSlots = 8

// incarnationState is what the table of promise 5 needs to know of a node.
type incarnationState struct {
	// isRegistered includes a node that its operator confirms.
	isRegistered, isBeingConfirmed bool
}

// incarnationModel derives each node's incarnationState from the faults. A node's
// own report can only make it count as registered earlier, or show that it is a standby.
type incarnationModel struct {
	*history
	states []incarnationState
	// dueAt has, by node, the latest time at which it had to be registered, and finalizingSince
	// the time since which it has been in a quorum that must finalize, or zero.
	dueAt, finalizingSince []record.Time
}

func (h *history) newIncarnationModel() *incarnationModel {
	count := len(h.nodes)
	m := &incarnationModel{
		history: h, states: make([]incarnationState, count),
		dueAt: make([]record.Time, count), finalizingSince: make([]record.Time, count),
	}
	for node := range m.dueAt {
		if h.hasFaultTimeline && !h.isPair(h.nodes[node].Validator) {
			m.dueAt[node] = h.start - 1 // A scenario begins once every validator is active.
		}
	}
	return m
}

func (m *incarnationModel) endsIncarnation(action record.Action) bool {
	return action.IsAnyOf(record.ActionRestore, record.ActionErase, record.ActionCorrupt) ||
		(action == record.ActionReboot && !m.hasPersistentStores)
}

// advanceTo returns the states at instant. Without a fault timeline, any restart may have been a reboot.
func (m *incarnationModel) advanceTo(instant record.Time, cursors []nodeCursor) []incarnationState {
	lostAt, isBeingConfirmed := make([]record.Time, len(cursors)), make([]bool, len(cursors))
	for _, fault := range m.faults {
		for _, node := range fault.Nodes {
			switch {
			case fault.Begin > instant:
			case m.endsIncarnation(fault.Action):
				lostAt[node] = max(lostAt[node], fault.Begin)
			case fault.Action == record.ActionFailStore && instant < fault.End:
				// The node continues on tmpfs. Its incarnation resumes with the store, unless it has registered another.
				lostAt[node] = max(lostAt[node], fault.Begin)
			case fault.Action == record.ActionConfirm:
				// The deadline runs from the operator's first attempt, whether or not the node shows a code.
				m.dueAt[node] = max(m.dueAt[node], min(instant, fault.End))
				isBeingConfirmed[node] = isBeingConfirmed[node] || instant <= fault.End
			}
		}
	}
	for node := range cursors {
		n := &cursors[node]
		registeredAt := max(m.dueAt[node], n.activeAt)
		isReplaced := slices.ContainsFunc(m.nodesByValidator[m.nodes[node].Validator], func(other int) bool {
			return other != node && cursors[other].activeAt > registeredAt
		})
		isKept := m.hasFaultTimeline && registeredAt > max(lostAt[node], n.standbyAt) && !isReplaced
		m.states[node] = incarnationState{
			isRegistered: isKept || n.state == client.StateActive, isBeingConfirmed: isBeingConfirmed[node],
		}
	}
	return m.states
}

// recordPeriod runs the deadlines of the registrations.
func (m *incarnationModel) recordPeriod(p *period) {
	for node, since := range m.finalizingSince {
		switch {
		case !p.mustFinalize || !slices.Contains(p.permitComponents, p.components[node]) ||
			m.isPair(m.nodes[node].Validator):
			m.finalizingSince[node] = 0
		case since == 0:
			m.finalizingSince[node] = p.begin
		case p.begin.Sub(since) > registrationDeadlineSlots*m.slot:
			m.dueAt[node] = p.begin
		}
	}
}

// findMassRestartPercent returns the share of a mass-restart permit when the run began, or 0 if it was disabled.
func (h *history) findMassRestartPercent() uint64 {
	const defaultPercent = 95
	percent, err := strconv.ParseUint(h.shards[0].Opening.Parameters["mass_restart_percent"], 10, 64)
	if err != nil {
		return defaultPercent
	}
	return percent
}
