package main

import (
	"testing"

	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/operator/devnet"
)

// Half of the stake answers and has no later block. Second hosts beyond a partition could have finalized some.
func TestNodeWithoutARecentBlockRefusesBalances(t *testing.T) {
	c := newWorkspace(t).startCluster(devnet.Spec{ValidatorCount: 4, Stakes: []string{"1", "1", "1", "1"}, Slot: testSlot})
	nodeFlag := " --node " + c.urls[0]
	process.StopAll(c.nodes[2:])
	c.waitUntil("finality is stale", func() bool { return c.runJSON(0, "status"+nodeFlag)["ready"] == false })
	c.requireFields(c.runJSON(0, "status"+nodeFlag), jsonObject{"behind": true, "connected_stake_ratio": 0.5})
	c.requireFields(c.runJSON(3, "balance member0 --timeout 2s"+nodeFlag), jsonObject{"code": "behind"})
	c.runMarrow(0, "balance member0 --stale"+nodeFlag)
}
