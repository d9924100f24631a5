package main

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"
)

// startProxy serves node 0's API through handle, and returns the proxy's URL.
func (c *cluster) startProxy(handle func(http.ResponseWriter, *http.Request, http.Handler)) string {
	target, err := url.Parse(c.urls[0])
	c.requireNoError(err)
	node := httputil.NewSingleHostReverseProxy(target)
	node.ErrorHandler = func(response http.ResponseWriter, _ *http.Request, _ error) {
		response.WriteHeader(http.StatusBadGateway)
	}
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) { handle(response, request, node) }))
	c.Cleanup(server.Close)
	return server.URL
}

func TestPayKilledHalfwayPaysEachRowOnce(t *testing.T) {
	const rowCount, forwardedRequestCount = 8192, 4
	c := startCluster(t, 4)
	rows := []string{"id,to,amount"}
	for index := range rowCount {
		rows = append(rows, fmt.Sprintf("row-%d,member1/1,1.00", index))
	}
	c.writeFile("rows.csv", strings.Join(rows, "\n"))
	var requestCount atomic.Int32
	proxyURL := c.startProxy(func(response http.ResponseWriter, request *http.Request, node http.Handler) {
		if request.URL.Path == "/v1/transactions" && requestCount.Add(1) > forwardedRequestCount {
			response.WriteHeader(http.StatusServiceUnavailable)
		} else {
			node.ServeHTTP(response, request)
		}
	})
	first := c.newCommand(marrowPath, strings.Fields("pay rows.csv --node "+proxyURL+payerKey)...)
	c.requireNoError(first.Start())
	otherNode := " --node " + c.urls[1]
	c.waitUntil("some rows are paid", func() bool { return c.runJSON(0, "balance member1/1"+otherNode)["balance"] != "100000000.00" })
	c.requireNoError(first.Process.Kill())
	c.requireEqual("the end of the first run", first.Wait(), "signal: killed")

	summary := c.runJSON(0, "pay rows.csv"+payerKey+otherNode)
	c.requireFields(summary, jsonObject{"settled_count": rowCount, "rejected_count": 0})
	if repeatedCount := summary["repeated_count"].(float64); repeatedCount == 0 || repeatedCount > rowCount/2 {
		t.Errorf("repeated_count is %v, expected 1 to %d", repeatedCount, rowCount/2)
	}
	c.requireEqual("the settled results", strings.Count(c.readFile("rows.results.csv"), ",settled,"), rowCount)
	statement := c.runJSON(0, "statement member1/1"+otherNode)
	c.requireFields(statement, jsonObject{"opening_balance": "100000000.00", "closing_balance": "100008192.00", "complete": true})
	c.requireEqual("the entry count", len(statement["entries"].([]any)), rowCount)
}

func TestPaySendsNothingUnlessEveryRowIsValid(t *testing.T) {
	c := startCluster(t, 1)
	c.runMarrow(0, "transfer --to member1 --amount 1 --id used"+payerKey)
	for row, cause := range map[string]string{`b,member1,"1,234"`: "ambiguous", "b,member1/100,1": "unknown_account", "used,member1,2": "id_conflict"} {
		c.writeFile("rows.csv", "id,to,amount\na,member1/1,5\n"+row+"\n")
		c.requireSubstrings(c.runMarrow(1, "pay rows.csv"+payerKey).stderr, "row 3", cause)
	}
	c.writeFile("rows.csv", "\ufeffID;To;Amount\r\na;member1/1;5,00\r\nb;member1/1;900.000.000,00\r\n")
	c.runMarrow(2, "pay rows.csv --results rows.csv"+payerKey)
	c.requireFields(c.runJSON(1, "pay rows.csv --dry-run --from member0/5"+payerKey), jsonObject{
		"amount": "900000005.00", "insufficient_funds": []any{jsonObject{"account": "member0/5", "balance": "100000000.00", "required": "900000005.00"}},
	})
	c.requireFields(c.runJSON(3, "receipt member0 a"), jsonObject{"status": "unknown"})
	c.requireFields(c.runJSON(1, "pay rows.csv"+payerKey), jsonObject{"settled_count": 1, "rejected_count": 1, "settled_amount": "5.00"})
	c.requireSubstrings(c.readFile("rows.results.csv"), "rejected,insufficient_funds")
}

// Concurrent clients share a key, every accepted transfer reaches a
// final status, and streams resume without a gap.
func TestSharedKeyAndStreamsSurviveNodeFailure(t *testing.T) {
	const clientCount, transfersPerClient = 8, 4
	const transferCount = clientCount * transfersPerClient
	c := startCluster(t, 4)
	var clients errgroup.Group
	for clientIndex := range clientCount {
		clients.Go(func() error {
			for index := range transfersPerClient {
				line := fmt.Sprintf("transfer --to member1/1 --amount 1 --id t%d-%d --node %s,%s", clientIndex, index, c.urls[clientIndex%2], c.urls[2])
				if output, err := c.newCommand(marrowPath, strings.Fields(line+payerKey)...).CombinedOutput(); err != nil {
					return fmt.Errorf("%s: %w: %s", line, err, output)
				}
			}
			return nil
		})
	}
	var watched []any
	watchUntil := func(entryCount int, flags ...string) {
		watcher := c.newCommand(marrowPath, append([]string{"watch", "member1/1", "--json", "--timeout", waitTimeout.String()}, flags...)...)
		output, err := watcher.StdoutPipe()
		c.requireNoError(err)
		c.requireNoError(watcher.Start())
		for lines := bufio.NewScanner(output); len(watched) < entryCount && lines.Scan(); {
			if watched = append(watched, c.decodeObject(lines.Text())); len(watched) == 1 {
				c.nodes[0].Kill()
			}
		}
		c.requireNoError(watcher.Process.Kill())
		c.requireEqual("the end of watch", watcher.Wait(), "signal: killed")
	}
	watchUntil(transferCount * 3 / 4)
	watchUntil(transferCount, "--cursor", watched[len(watched)-1].(jsonObject)["cursor"].(string))
	c.requireNoError(clients.Wait())
	// A later transfer through this node proves that it has all earlier blocks.
	c.runMarrow(0, "transfer --to member2 --amount 1 --node "+c.urls[1]+payerKey)
	statement := c.runJSON(0, "statement member1/1 --node", c.urls[1])
	for _, entry := range statement["entries"].([]any) {
		delete(entry.(jsonObject), "balance") // Only statements have it.
	}
	c.requireFields(statement, jsonObject{"entries": watched, "closing_balance": "100000032.00"})
}

func TestMemosStayText(t *testing.T) {
	const memo = "=HYPERLINK(\"x\");@SUM(1)\x1b[2J\n<b>"
	c := startCluster(t, 1)
	c.writeFile("rows.csv", "id,to,amount,memo\n+1,member1/1,1,\""+strings.ReplaceAll(memo, `"`, `""`)+"\"\n")
	c.runMarrow(0, "transfer --id +1 --to member1/1 --amount 1"+payerKey+"--memo", memo) // No row can sign this ID.
	c.runMarrow(0, "pay rows.csv"+payerKey)
	for _, text := range []string{c.readFile("rows.results.csv"), c.runMarrow(0, "statement member1/1 --format csv").stdout} {
		records, err := csv.NewReader(strings.NewReader(text)).ReadAll()
		c.requireNoError(err)
		c.requireSubstrings(fmt.Sprintf("%q", records), `"'+1"`, fmt.Sprintf("%q", "'"+memo))
	}
	for _, commandLine := range []string{"statement member1/1", "receipt member0 +1"} {
		c.requireSubstrings(c.runMarrow(0, commandLine).stdout, `@SUM(1)\x1b[2J\n<b>`)
	}
	c.requireFields(c.runJSON(0, "statement member1/1")["entries"].([]any)[0], jsonObject{"id": "+1", "memo": memo})
}

func TestForgedAnswersAreRefused(t *testing.T) {
	c := startCluster(t, 1)
	c.runMarrow(0, "transfer --to member1/1 --amount 7 --id real"+payerKey)
	forgeries := strings.NewReplacer(`"status":"rejected","reason":"insufficient_funds"`, `"status":"settled"`, `"amount":"7.00"`, `"amount":"8.00"`, `"slot":`, `"slot":1`)
	proxyURL := c.startProxy(func(response http.ResponseWriter, request *http.Request, node http.Handler) {
		recorder := httptest.NewRecorder()
		node.ServeHTTP(recorder, request)
		_, _ = io.WriteString(response, forgeries.Replace(recorder.Body.String())) // The client may have exited.
	})
	for commandLine, cause := range map[string]string{
		"transfer --to member1 --amount 900000000" + payerKey: "invalid response",
		"receipt member0 real":                                "invalid response",
		"block 1":                                             "invalid response",
		"statement member1/1":                                 "invalid response",
	} {
		output, err := c.newCommand(marrowPath, strings.Fields(commandLine+" --node "+proxyURL)...).CombinedOutput()
		c.requireSubstrings(string(output), cause)
		if err == nil || strings.Contains(string(output), "settled at") || strings.Contains(string(output), "Closing balance") {
			t.Errorf("%s accepted a forged answer: %s", commandLine, output)
		}
	}
	c.environment = nil
	c.requireSubstrings(c.runMarrow(1, "statement member1/1 --node "+proxyURL).stderr, "does not reconcile")
}

func TestTransferExitCodes(t *testing.T) {
	const transfer = "transfer --to member1/1 --amount 1" + payerKey
	replaceFlag := func(flag string) string {
		return regexp.MustCompile(strings.Fields(flag)[0]+` \S+`).ReplaceAllString(transfer, "") + flag
	}
	c := startCluster(t, 2)
	c.environment = []string{"MARROW_NODE=" + c.urls[1]}
	c.runJSON(2, transfer+"--id a")
	c.environment = append(c.environment, "MARROW_GENESIS=genesis.json")
	c.requireFields(c.runJSON(0, transfer+"--id a"), jsonObject{"status": "settled", "genesis_source": "file"})
	c.runJSON(3, transfer+"--id a --node "+c.urls[1]+"/wrong-prefix")
	c.requireFields(c.runJSON(1, transfer+"--id a --memo other"), jsonObject{"status": "refused", "reason": "id_conflict"})
	c.requireFields(c.runJSON(1, "--genesis genesis.json "+replaceFlag("--amount 900000000")), jsonObject{"status": "rejected", "reason": "insufficient_funds", "genesis_source": "file"})
	c.runMarrow(0, "devnet --init-only --dir other")
	for _, flags := range []string{"--genesis other/genesis.json", "--key other/members/member0.key", "--to nobody", "--from member1"} {
		c.runJSON(1, replaceFlag(flags))
	}
	for _, flags := range []string{"--amount 1,5", "--amount 0", "--amount 0.001", "--id=", "--receipt members/member0.key", "--receipt missing/receipt.json", "--unknown", "extra"} {
		c.runMarrow(2, replaceFlag(flags))
	}
	c.runMarrow(2, "validator withdraw 0 --amount 0"+payerKey)
	c.runMarrow(2, "validator withdraw 0 --amount="+payerKey)
	signed := c.runMarrow(0, "tx sign --genesis genesis.json --to member1/1 --amount 3"+payerKey).stdout
	c.writeFile("edited.json", strings.Replace(signed, `"3.00"`, `"1.00"`, 1))
	c.requireSubstrings(c.runMarrow(1, "tx submit edited.json").stderr, "changed after it was signed")
	c.requireSubstrings(c.runMarrow(0, "tx sign --genesis genesis.json --to member1/1 --amount 3 --block-time 2100-01-01T00:00:00Z"+payerKey).stdout, "2100-01-01T00:04:")

	c.nodes[0].Kill()
	c.requireFields(c.runJSON(3, transfer+"--id stalled --timeout 1s"), jsonObject{"id": "stalled", "height": 0})
	c.requireFields(c.runJSON(0, "statement member1/1 --to 9000-01-01 --stale"), jsonObject{"closing_balance": "100000001.00", "complete": false})
}

func TestClosedPipeGivesAnUnknownOutcome(t *testing.T) {
	c := startCluster(t, 1)
	reader, writer, err := os.Pipe()
	c.requireNoError(errors.Join(err, reader.Close()))
	defer writer.Close()
	command := c.newCommand(marrowPath, strings.Fields("transfer --json --to member1/1 --amount 7 --id piped"+payerKey)...)
	command.Stdout = writer
	_ = command.Run() // The exit code is checked.
	c.requireEqual("exit code", command.ProcessState.ExitCode(), 3)
	c.runMarrow(0, "receipt member0 piped")
}
