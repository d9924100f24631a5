package main

import (
	"net/http"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"
)

func TestPaymentIsReturnedAtMostOnce(t *testing.T) {
	const payeeKey = " --key members/member1.key "
	const returnCommand = "return member0 invoice-1" + payeeKey
	c := startCluster(t, 1)
	c.runMarrow(0, "transfer --id invoice-1 --from member0/2 --to member1/3 --amount 7"+payerKey)
	c.runMarrow(1, "transfer --id overdraft --to member1/3 --amount 900000000"+payerKey)
	c.requireSubstrings(c.runMarrow(1, "return member0 invoice-1"+payerKey).stderr, "only the payee")
	c.requireSubstrings(c.runMarrow(1, "return member0 overdraft"+payeeKey).stderr, "is rejected")
	c.requireSubstrings(c.runMarrow(3, "return member0 invoice-2"+payeeKey).stderr, "is unknown")

	c.runMarrow(0, "transfer --from member1/3 --to member1/4 --amount 100000001"+payeeKey)
	c.requireFields(c.runJSON(1, returnCommand), jsonObject{"reason": "insufficient_funds"})
	c.runMarrow(0, "transfer --from member1/4 --to member1/3 --amount 100"+payeeKey)
	c.requireFields(c.runJSON(1, returnCommand), jsonObject{"reason": "insufficient_funds", "repeated": true})
	const secondAttempt = returnCommand + "--id second"
	var clients errgroup.Group
	for range 4 {
		clients.Go(c.newCommand(marrowPath, strings.Fields(secondAttempt)...).Run)
	}
	c.requireNoError(clients.Wait())
	c.requireFields(c.runJSON(0, secondAttempt), jsonObject{"status": "settled", "repeated": true})
	statement := c.runJSON(0, "statement member0/2")
	c.requireFields(statement, jsonObject{"closing_balance": "100000000.00"})
	c.requireFields(statement["entries"].([]any)[1], jsonObject{"from": "member1/3", "amount": "7.00", "memo": "Return #second of member0 invoice-1"})

	message := c.runMarrow(0, "statement member0/2 --format camt.053").stdout
	c.requireEqual("the references", c.listElementTexts(message, "EndToEndId|SubFmlyCd"), "[BOOK invoice-1 RRTN invoice-1]")
	c.writeFile("statement.xml", message)
	c.requireValidMessage("statement.xml", "camt.053.001.08")
}

func TestCamtStatementReconcilesEachAccount(t *testing.T) {
	c := startCluster(t, 1)
	c.runMarrow(0, "transfer --to member1/2 --amount 5"+payerKey, "--id", strings.Repeat("ü", 32), "--memo", "<b>&\x1b")
	c.runMarrow(0, "transfer --to member1/1 --amount 3"+payerKey, "--id", strings.Repeat("i", 64))
	c.runMarrow(0, "transfer --from member1/2 --to member1/1 --amount 1 --key members/member1.key")
	message := c.runMarrow(0, "statement member1/* --format camt.053").stdout
	accounts := strings.Split(message, "<Stmt>")[1:]
	c.requireEqual("the account count", len(accounts), 100)
	c.requireEqual("account 1", c.listElementTexts(accounts[1], "Amt|CdtDbtInd"), "[100000000.00 CRDT 100000004.00 CRDT 3.00 CRDT 1.00 CRDT]")
	c.requireEqual("account 2", c.listElementTexts(accounts[2], "Amt|CdtDbtInd"), "[100000000.00 CRDT 100000004.00 CRDT 5.00 CRDT 1.00 DBIT]")
	c.requireEqual("the texts", c.listElementTexts(message, "AddtlTxInf|Ustrd"), []string{strings.Repeat("i", 64), "<b>&\ufffd"})
	c.waitUntil("a reward is paid", func() bool { return strings.Contains(c.runMarrow(0, "statement treasury").stdout, "reward") })
	for arguments, expected := range map[string]string{
		"member1/*": "ITBD", "member1/* --day 2020-01-01": "CLBD", "treasury": "reward", "member1/1 --to 9000-01-01": "ITBD", "member1/1 --from 2020-01-01 --to 2020-01-02": "<Dt>2020-01-01",
	} {
		c.writeFile("statement.xml", c.runMarrow(0, "statement --format camt.053 "+arguments).stdout)
		c.requireSubstrings(c.readFile("statement.xml"), expected)
		c.requireValidMessage("statement.xml", "camt.053.001.08")
	}
}

func TestClientHonorsProxyVariables(t *testing.T) {
	c := startCluster(t, 1)
	var requestCount atomic.Int32
	proxyURL := c.startProxy(func(response http.ResponseWriter, request *http.Request, node http.Handler) {
		requestCount.Add(1)
		request.Host = ""
		node.ServeHTTP(response, request)
	})
	c.environment = append(c.environment, "HTTP_PROXY="+proxyURL, "NO_PROXY=", "no_proxy=")
	c.runMarrow(0, "balance member1 --node", strings.Replace(c.urls[0], "127.0.0.1", "LOCALHOST", 1))
	c.requireEqual("the proxied requests to a loopback node", requestCount.Load(), 0)
	// The unspecified address is not a loopback address, but is still this machine.
	c.runMarrow(0, "transfer --to member1 --amount 1"+payerKey, "--node", strings.Replace(c.urls[0], "127.0.0.1", "0.0.0.0", 1))
	c.requireEqual("whether the proxy was used", requestCount.Load() > 0, true)
}

func TestGoExamplePrintsVerifiableReceipt(t *testing.T) {
	c := startCluster(t, 1)
	c.requireNoError(exec.Command("go", "build", "-buildvcs=false", "-o", c.resolvePath("example"), repositoryDirectory+"/examples/go").Run())
	arguments := "-genesis genesis.json -key members/member0.key -id invoice-7 -to member1/4 -amount 12.50 -node " + c.urls[0]
	c.writeFile("receipt.json", c.runProgram(0, c.resolvePath("example"), strings.Fields(arguments)...).stdout)
	c.requireSubstrings(c.runMarrow(0, "verify receipt.json").stdout, `Valid receipt for ID "invoice-7"`, "12.50")
}
