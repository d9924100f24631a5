package main

import (
	"os"
	"testing"

	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/cli/devnet"
)

func TestCutOffNodeRefusesBalancesButAStalledNetworkServesThem(t *testing.T) {
	c := newWorkspace(t).startCluster(devnet.Spec{ValidatorCount: 4, Stakes: []string{"1", "1", "1", "1"}, Slot: testSlot})
	nodeFlag := " --node " + c.urls[0]
	c.nodes[2].Stop()
	c.nodes[3].Stop()
	c.waitUntil("finality is stale", func() bool { return c.runJSON(0, "status"+nodeFlag)["ready"] == false })
	c.runMarrow(0, "balance member0"+nodeFlag)
	c.nodes[1].Stop()
	c.waitUntil("the node has no peer", func() bool { return c.runJSON(0, "status"+nodeFlag)["connected_stake_ratio"] == 0.25 })
	c.requireFields(c.runJSON(3, "balance member0 --timeout 2s"+nodeFlag), jsonObject{"code": "behind"})
	c.runMarrow(0, "balance member0 --stale"+nodeFlag)
}

func TestRestoredPeerDoesNotConfirmTheLastBlock(t *testing.T) {
	c := newWorkspace(t).startCluster(devnet.Spec{ValidatorCount: 4, Stakes: []string{"1", "1", "1", "1"}, Slot: testSlot})
	nodeFlag := " --node " + c.urls[0]
	process.StopAll(c.nodes[1:])
	c.waitUntil("the node is behind", func() bool { return c.runJSON(0, "status"+nodeFlag)["behind"] == true })
	c.requireNoError(os.RemoveAll(c.resolvePath(c.network.Nodes[1].Home + "/data")))
	c.rebootNode(1)
	c.waitUntil("the erased peer answers", func() bool { return c.runJSON(0, "status"+nodeFlag)["connected_stake_ratio"] == 0.5 })
	c.requireFields(c.runJSON(3, "balance member0 --timeout 2s"+nodeFlag), jsonObject{"code": "behind"})
}
