package check

import (
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/testing/lab/record"
)

// Three of four validators have started again, and the fourth is down.
func TestDeadlineAppliesToRestartsThatKeepTheirDigests(t *testing.T) {
	table := &stakeTable{totalStake: 4}
	cursors := make([]nodeCursor, 4)
	for node := range cursors {
		table.validators, cursors[node].activeAt = append(table.validators, observedValidator{1, []int{node}}), 1
	}
	for action, expected := range map[record.Action]bool{
		record.ActionKill: true, record.ActionRestart: true,
		record.ActionReboot: false, record.ActionRestore: false, record.ActionErase: false, record.ActionCorrupt: false,
	} {
		h := &history{}
		h.hasFaultTimeline, h.faults = true, []record.Fault{{Begin: 2, End: 3, Action: action, Nodes: []int{0, 1, 2}}}
		p := &period{
			components: []int32{0, 0, 0, disconnected}, hasDigest: h.listKeptDigests(4, cursors),
			states: []client.State{client.StateRecovering, client.StateRecovering, client.StateRecovering, client.StateActive},
		}
		if table.evaluatePeriod(p); p.hasQuorum != expected {
			t.Errorf("hasQuorum is %t after %s, expected %t", p.hasQuorum, action, expected)
		}
	}
}
