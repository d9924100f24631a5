package main

import (
	"fmt"
	"os"
	"testing"

	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/operator/devnet"
)

func TestNodesAndCommandsKeepTheirCheckpoints(t *testing.T) {
	w := newWorkspace(t)
	w.runProgram(0, marrowPath+"-lab", "build-chain", "--directory", ".", "--validators", "5", "--stakes", "1,1,1,1,1", "--transfers", "1",
		"--eras", "20", "--replace-validators", "--slot", testSlot.String(), "--base-port", fmt.Sprint(w.findBasePort(10)))
	network, err := devnet.Open(w.directory)
	w.requireNoError(err)
	w.environment = []string{"MARROW_NODE=" + network.Nodes[0].API, "MARROW_GENESIS=genesis.json", "XDG_STATE_HOME=" + w.resolvePath("state")}

	// Node 4 has lost everything but its keys. Its writes to trust fail, even for root.
	w.requireNoError(os.RemoveAll(w.resolvePath("nodes/4/data")))
	w.requireNoError(os.RemoveAll(w.resolvePath("nodes/4/trust")))
	w.requireNoError(os.MkdirAll(w.resolvePath("nodes/4/trust/checkpoint.json.tmp/entry"), 0o700))
	w.writeFile("nodes/4/trust/checkpoint.json", "{}")
	w.requireSubstrings(w.runMarrow(1, "node --home nodes/4").stderr, "trust/checkpoint.json", "marrow checkpoint")
	w.requireNoError(os.Remove(w.resolvePath("nodes/4/trust/checkpoint.json")))
	nodes := make([]*process.Process, len(network.Nodes))
	for index := range nodes {
		nodes[index], err = network.StartNode(index, marrowPath, "node", "--checkpoint", w.resolvePath("checkpoint.json"))
		w.requireNoError(err)
		w.Cleanup(func() { process.StopAll(nodes[index : index+1]) })
	}
	w.runMarrow(0, "status --wait active --timeout 1m --node", network.Nodes[4].API)

	w.runMarrow(0, "receipt member0 era-1 --receipt old.json")
	w.runMarrow(0, "verify old.json --checkpoint checkpoint.json")
	w.runMarrow(0, "validator deposit 5 --amount 1 --key members/member5.key")
	w.runMarrow(0, "transfer --to member1 --amount 1 --checkpoint checkpoint.json --receipt short.json --key members/member5.key")
	w.runMarrow(0, "verify short.json --checkpoint checkpoint.json")
	w.runMarrow(1, "verify short.json")

	w.writeFile("later.json", w.runMarrow(0, "checkpoint").stdout)
	w.requireSubstrings(w.runMarrow(1, "verify old.json --checkpoint later.json").stderr, "fetch the document from a node again")
	// The deposit has ended era 20 or, after the registration of node 4, a later one.
	laterEra := w.decodeObject(w.readFile("later.json"))["era"].(float64)
	w.requireEqual("an era after the built chain", laterEra > 20, true)
	w.requireSubstrings(w.runMarrow(0, "verify old.json").stderr, fmt.Sprint("validators before era ", laterEra))
	w.waitUntil("node 0 has saved that era", func() bool { return w.decodeObject(w.readFile("nodes/0/trust/checkpoint.json"))["era"] == laterEra })
}
