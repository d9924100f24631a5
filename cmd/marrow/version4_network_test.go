package main

import (
	"testing"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/testing/golden"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestVersion4DocumentsVerifyAndHomesReplay(t *testing.T) {
	n := newReleasedNetwork(t, golden.ExtractVersion4)
	for name, exitCode := range map[string]int{"settled": 0, "late": 0, "rejected": 1} {
		result := n.runMarrow(exitCode, "verify --checkpoint documents/checkpoint-era-0.json documents/receipt-"+name+".json")
		n.requireSubstrings(result.stdout, "Valid receipt")
	}
	n.runMarrow(0, "archive verify network/nodes/0")
	const tipHash = "4a4b1999a27c115ffddb1888a4b7dca773c6c866e0e0b61dce0c9b14e2f2c235"
	n.requireSubstrings(n.runMarrow(0, "audit network/nodes/0").stdout, tipHash, "60406040000.00")
	retention := testnet.Must(home.Load(n.resolvePath("network/nodes/1"))).Config.Retention.Duration
	n.requireEqual("retention", int(retention), 0)
}

func TestVersion4NetworkUpgradesWithErasedAndRestoredNodes(t *testing.T) {
	n := newReleasedNetwork(t, golden.ExtractVersion4)
	n.upgradeWithLostDisks()
	n.requireReleasedHistory(0)
	// Node 0 has the released index, and node 3 a restored copy of it.
	for _, url := range []string{n.urls[0], n.urls[3]} {
		bulk := n.runJSON(0, "pay documents/bulk.csv --key network/members/member3.key --node", url)
		n.requireFields(bulk, jsonObject{"settled_count": 9000, "repeated_count": 9000})
	}
	// Its journal has batches of both releases.
	n.runMarrow(0, "audit network/nodes/1")
}
