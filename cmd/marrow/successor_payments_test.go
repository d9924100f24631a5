package main

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"

	"marlowe.example/marrow/internal/base/process"
)

// writeRentMessage writes customer.xml with the EndToEndId RENT.
func (c *cluster) writeRentMessage(customerNumber int, replacements ...string) {
	c.writePacs008(customerNumber)
	replacer := strings.NewReplacer(append(replacements, fmt.Sprint("rent-", customerNumber), "RENT")...)
	c.writeFile("customer.xml", replacer.Replace(c.readFile("customer.xml")))
}

// getHeight returns the height of a new block.
func (c *cluster) getHeight() any {
	return c.runJSON(0, "transfer --to treasury --amount 1"+payerKey)["height"]
}

// startSuccessorAt replaces a network of one validator by the successor of its block at height.
func (c *cluster) startSuccessorAt(height any) {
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
	c.confirmDisk(c.urls[0], "nodes/0")
	c.runMarrow(0, "status --wait active --timeout 1m")
}

func TestSuccessorPaysOnlyNewPaymentsWithAnOldEndToEndID(t *testing.T) {
	c := startCluster(t, 1)
	payRent := func(expectedCode, customerNumber int, replacements ...string) {
		t.Helper()
		c.writeRentMessage(customerNumber, replacements...)
		c.runMarrow(expectedCode, "pay customer.xml --directory banks.csv"+payerKey)
	}
	payRent(0, 1)
	payRent(0, 2)
	c.startSuccessorAt(c.getHeight())

	for customerNumber := 1; customerNumber <= 2; customerNumber++ {
		payRent(3, customerNumber)
		payRent(1, customerNumber, fmt.Sprint("tx-", customerNumber), "tx-9")
	}
	payRent(0, 3)
	payRent(0, 3)
	c.requireEqual("the transfers on the successor", len(c.runJSON(0, "statement member1/0")["entries"].([]any)), 1)
}

// startClusterWithTwoRents settles the ID exported, and then two payments with the EndToEndId RENT.
func startClusterWithTwoRents(t *testing.T) *cluster {
	c := startCluster(t, 1)
	c.runMarrow(0, "transfer --id exported --to treasury --amount 1"+payerKey)
	for customerNumber := 1; customerNumber <= 2; customerNumber++ {
		c.writeRentMessage(customerNumber)
		c.runMarrow(0, "pay customer.xml --directory banks.csv"+payerKey)
	}
	return c
}

func TestRepayConcurrentWithPayPaysNothingAgain(t *testing.T) {
	for name, isOffline := range map[string]bool{"pay": false, "tx submit": true} {
		t.Run(name, func(t *testing.T) {
			const message = "customer.xml --directory banks.csv" + payerKey
			c := startClusterWithTwoRents(t)
			listPayments := func() map[any]any {
				memosByID := map[any]any{}
				for _, entry := range c.runJSON(0, "statement member1/0")["entries"].([]any) {
					memosByID[entry.(jsonObject)["id"]] = entry.(jsonObject)["memo"]
				}
				return memosByID
			}
			expected := listPayments()
			c.startSuccessorAt(c.runJSON(0, "receipt member0 exported")["height"])
			var once sync.Once
			payMessage := func() {
				if isOffline {
					c.writeFile("signed.json", c.runMarrow(0, "tx sign --file "+message).stdout)
					c.runMarrow(0, "tx submit signed.json")
				} else {
					c.runMarrow(0, "pay "+message)
				}
			}
			c.runMarrow(0, "genesis repay successor"+payerKey, "--node", c.startProxy(func(response http.ResponseWriter, request *http.Request, node http.Handler) {
				if request.URL.Path == "/v1/transactions" {
					once.Do(payMessage)
				}
				node.ServeHTTP(response, request)
			}))
			c.runMarrow(0, "pay "+message)
			c.requireEqual("the payments on the successor", fmt.Sprint(listPayments()), fmt.Sprint(expected))
		})
	}
}

func TestSuccessorPaysADiscardedPaymentOnceWhicheverExportIsFirst(t *testing.T) {
	const message = "customer.xml --directory banks.csv" + payerKey
	c := startClusterWithTwoRents(t)
	c.startSuccessorAt(c.runJSON(0, "receipt member0 exported")["height"])
	c.writeRentMessage(2, "tx-2", "tx-9")
	c.runMarrow(0, "pay "+message)
	c.requireSubstrings(c.runMarrow(1, "genesis repay successor"+payerKey).stdout, "1 transfers of member0 are settled", "duplicate_payment")
	c.writeRentMessage(1, "tx-1", "tx-8")
	c.runMarrow(1, "pay "+message)
	c.writeFile("signed.json", c.runMarrow(0, "tx sign --file "+message).stdout)
	c.runMarrow(1, "tx submit signed.json")
	c.requireEqual("the transfers on the successor", len(c.runJSON(0, "statement member1/0")["entries"].([]any)), 2)
}

func TestReturnSkipsAnAttemptThatADiscardedBlockHasRejected(t *testing.T) {
	const payeeKey = " --key members/member1.key "
	const returnCommand = "return member0 invoice" + payeeKey
	c := startCluster(t, 1)
	height := c.runJSON(0, "transfer --from member1/3 --to member1/4 --amount 100000000"+payeeKey)["height"]
	c.runMarrow(0, "transfer --id invoice --to member1/3 --amount 7"+payerKey)
	c.runMarrow(0, "transfer --from member1/3 --to member1/4 --amount 1"+payeeKey)
	c.requireFields(c.runJSON(1, returnCommand), jsonObject{"reason": "insufficient_funds"})
	c.startSuccessorAt(height)
	c.runMarrow(0, "genesis repay successor"+payerKey)

	genesis, err := os.ReadFile(c.resolvePath("successor/genesis.json"))
	c.requireNoError(err)
	c.writeFile("genesis-copy.json", string(genesis))
	c.requireSubstrings(c.runMarrow(3, returnCommand+"--genesis genesis-copy.json").stderr, "genesis-ids.bin")
	c.requireFields(c.runJSON(0, returnCommand), jsonObject{"status": "settled"})
	c.requireFields(c.runJSON(0, returnCommand), jsonObject{"status": "settled", "repeated": true})
	c.requireFields(c.runJSON(0, "statement member1/3"), jsonObject{"closing_balance": "0.00"})
}
