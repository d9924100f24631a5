package fencing

import (
	"testing"

	"marlowe.example/marrow/types"
)

func TestWhichValidatorsEveryPermitNeeds(t *testing.T) {
	n := newNetwork(30, 30, 20, 20)
	for node, process := range []Process{newRegistered(), newRegistered(), newCandidate(2), newCandidate(3)} {
		n.connect(types.NodeID(node), process)
	}
	census := n.TakeCensus(n.registry, Process{})
	for expected, lists := range map[bool][][]types.NodeID{true: {{0}, {2, 3}}, false: {{}, {2}}} {
		for _, nodes := range lists {
			if census.NeedsAnyOf(types.NewBitmap(nodes...)) != expected {
				t.Errorf("NeedsAnyOf(%v) is %t", nodes, !expected)
			}
		}
	}
}
