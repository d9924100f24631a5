package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/base/process"
)

func TestSuccessorPaysOnlyNewPaymentsWithAnOldEndToEndID(t *testing.T) {
	c := startCluster(t, 1)
	payRent := func(expectedCode, customerNumber int, replacements ...string) {
		t.Helper()
		c.writePacs008(customerNumber)
		replacer := strings.NewReplacer(append(replacements, fmt.Sprint("rent-", customerNumber), "RENT")...)
		c.writeFile("customer.xml", replacer.Replace(c.readFile("customer.xml")))
		c.runMarrow(expectedCode, "pay customer.xml --directory banks.csv"+payerKey)
	}
	payRent(0, 1)
	payRent(0, 2)
	c.runMarrow(0, "transfer --id untagged --to member1 --amount 1"+payerKey)
	height := c.runJSON(0, "receipt member0 untagged")["height"]
	process.StopAll(c.nodes)
	c.runMarrow(0, fmt.Sprint("genesis export --home nodes/0 --height ", height))
	hash := c.runJSON(0, "genesis check successor/genesis.json")["hash"]
	for _, path := range []string{"data", "trust", "genesis.json"} {
		c.requireNoError(os.RemoveAll(c.resolvePath("nodes/0/" + path)))
	}
	c.runMarrow(0, fmt.Sprint("genesis install successor/genesis.json --home nodes/0 --hash ", hash))
	var err error
	c.nodes[0], err = c.network.StartNode(0, marrowPath, "node")
	c.requireNoError(err)
	c.environment = append(c.environment, "MARROW_GENESIS=successor/genesis.json")
	c.runMarrow(0, "status --wait active --timeout 1m")

	for customerNumber := 1; customerNumber <= 2; customerNumber++ {
		payRent(3, customerNumber)
		payRent(3, customerNumber, fmt.Sprint("tx-", customerNumber), "tx-9")
	}
	payRent(3, 4, "rent-4", "untagged")
	payRent(0, 3)
	payRent(0, 3)
	c.requireEqual("the transfers on the successor", len(c.runJSON(0, "statement member1/0")["entries"].([]any)), 1)
}
