package main

import (
	"strconv"
	"testing"

	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// lastVersion3Commit is the last release to which this one does not connect.
const lastVersion3Commit = "3c61a0d"

// restartWithProgram replaces the process of one node, and waits until it votes.
func (c *cluster) restartWithProgram(nodeIndex int, program string) {
	c.Helper()
	c.nodes[nodeIndex].Stop()
	c.nodes[nodeIndex] = testnet.Must(c.network.StartNode(nodeIndex, program, "node"))
	c.runMarrow(0, "status --wait active --timeout 1m --node", c.urls[nodeIndex])
}

func (c *cluster) waitForBlockVersion(version types.ProtocolVersion) {
	c.Helper()
	c.waitUntil("a block has version "+strconv.Itoa(int(version)), func() bool {
		return c.runJSON(0, "block latest")["header"].(jsonObject)["version"] == float64(version)
	})
}

func TestVersion3NetworkUpgradesThroughThePreviousRelease(t *testing.T) {
	t.Parallel()
	w := &workspace{T: t, directory: t.TempDir()}
	oldest, previous := w.buildRelease(lastVersion3Commit), w.buildRelease(lastVersion4Commit)
	w.runProgram(0, oldest, "devnet", "--init-only", "--dir", ".", "--stakes", "1,1,1,1",
		"--slot", upgradeSlot.String(), "--base-port", strconv.Itoa(w.findBasePort(8)))
	c := w.startNetwork(testnet.Must(devnet.Open(w.directory)), oldest)
	c.runMarrow(0, "transfer --to member2 --amount 1 --id old --receipt old.json"+payerKey)
	for nodeIndex := range 3 {
		c.restartWithProgram(nodeIndex, previous)
	}
	c.requireFields(c.runJSON(0, "block latest")["header"], jsonObject{"version": 3})

	// The last node skips the previous release, and so joins it on a chain of version 3.
	c.restartWithProgram(3, marrowPath)
	c.waitForBlockVersion(4)
	for nodeIndex := range 3 {
		c.restartWithProgram(nodeIndex, marrowPath)
	}
	c.waitForBlockVersion(types.MaxProtocolVersion())

	c.runMarrow(0, "transfer --to member2 --amount 1 --id new"+payerKey)
	c.runMarrow(0, "receipt member0 old --receipt fetched.json")
	c.runMarrow(0, "verify old.json")
	c.runMarrow(0, "verify fetched.json")
	c.requireFields(c.runJSON(0, "evidence list"), jsonObject{"penalties": []any{}})
}
