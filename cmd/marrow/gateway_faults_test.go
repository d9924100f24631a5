package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/gateway"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/types"
)

// failoverHub repeats each request on its gateways in turn, until one answers it.
type failoverHub struct {
	*testing.T
	ctx                       context.Context
	urls                      []string
	token                     string
	httpClient                *http.Client
	attemptCount, repeatCount atomic.Int64
}

// sendRequest returns "" after a failure of the test, or once h.ctx has ended.
func (h *failoverHub) sendRequest(method, path, body string) string {
	for ; h.ctx.Err() == nil; devnet.SleepFor(h.ctx, testSlot/10) {
		url := h.urls[h.attemptCount.Add(1)%int64(len(h.urls))]
		request, _ := http.NewRequestWithContext(h.ctx, method, url+path, strings.NewReader(body))
		request.Header.Set("Authorization", "Bearer "+h.token)
		if response, err := h.httpClient.Do(request); err == nil {
			answer, err := io.ReadAll(response.Body)
			switch _ = response.Body.Close(); {
			case err == nil && response.StatusCode == http.StatusOK:
				return string(answer)
			case err == nil && response.StatusCode != http.StatusAccepted && response.StatusCode != http.StatusServiceUnavailable:
				h.Errorf("%s %s %.80s has the status %d: %.500s", method, path, body, response.StatusCode, answer)
				return ""
			}
		}
		h.repeatCount.Add(1)
	}
	return ""
}

// followInbox calls handle for each event, until isDone.
func (h *failoverHub) followInbox(isDone func() bool, handle func(gateway.InboxEvent)) {
	for cursor := ""; !isDone(); {
		var page gateway.InboxPage
		if json.Unmarshal([]byte(h.sendRequest(http.MethodGet, "/v1/inbox?format=iso20022&limit=100&wait=500ms&cursor="+cursor, "")), &page) != nil {
			return
		}
		for _, event := range page.Events {
			handle(event)
		}
		cursor = page.NextCursor
	}
}

// formatLoadPayment returns a plain payment in JSON, one in pacs.008, or a hold. Its amount is number in minor units.
func formatLoadPayment(number int64) (body, expectedAnswer, expectedEvents string) {
	id, amount := fmt.Sprint("p", number), types.FormatAmount(uint64(number), 2)
	fields := fmt.Sprintf(`"id": %q, "from": "member0/1", "to": "member1/1", "amount": %q, "details": {"RmtInf/Ustrd": %[1]q}`, id, amount)
	switch number % 3 {
	case 0:
		return "{" + fields + "}", `"status":"settled"`, "payment settled;"
	case 1:
		return "{" + fields + `, "hold": "1h"}`, `"receipt"`, "hold reserved;status settled;"
	}
	return fmt.Sprintf(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
		<GrpHdr><MsgId>%s</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr><CdtTrfTxInf><PmtId><TxId>%[1]s</TxId></PmtId><IntrBkSttlmAmt Ccy="EUR">%s</IntrBkSttlmAmt>
		<DbtrAcct><Id><Othr><Id>member0/1</Id></Othr></Id></DbtrAcct><CdtrAcct><Id><Othr><Id>member1/1</Id></Othr></Id></CdtrAcct>
		<RmtInf><Ustrd>%[1]s</Ustrd></RmtInf></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`, id, amount), "<TxSts>ACSC<", "payment settled;"
}

func TestKilledGatewaysAndNodesLoseAndRepeatNothing(t *testing.T) {
	const senderCount, gatewayCount, gatewayKillsPerNodeKill, testTimeout = 48, 4, 4, 5 * time.Minute
	w := newWorkspace(t)
	c := w.startCluster(devnet.Spec{Stakes: []string{"1", "1", "1", "1"}, ValidatorCount: 4, Slot: testSlot})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()

	basePort, gateways := w.findBasePort(gatewayCount), make([]*process.Process, gatewayCount)
	t.Cleanup(func() { process.StopAll(gateways) })
	hubs := make([]*failoverHub, 2)
	startGateway := func(index int) (url string) {
		address := fmt.Sprint("127.0.0.1:", basePort+index)
		// Each gateway prefers another node.
		child, err := c.network.StartGateway(marrowPath, index%len(hubs), address, slices.Concat(c.urls[index:], c.urls[:index]))
		w.requireNoError(err)
		gateways[index] = child
		return "http://" + address
	}
	for index := range gateways {
		url := startGateway(index)
		if index < len(hubs) {
			transport := &http.Transport{MaxIdleConnsPerHost: 2 * senderCount}
			hubs[index] = &failoverHub{T: t, ctx: ctx, token: strings.TrimSpace(w.readFile(devnet.GatewayTokenFile)), httpClient: &http.Client{Transport: transport}}
			t.Cleanup(transport.CloseIdleConnections)
		}
		hubs[index%len(hubs)].urls = append(hubs[index%len(hubs)].urls, url)
	}
	payer, payee := hubs[0], hubs[1]

	var sentCount, settledCount, payerStatusCount atomic.Int64
	var isLoadOver, hasEnded atomic.Bool
	var senders sync.WaitGroup
	defer senders.Wait()
	defer isLoadOver.Store(true)
	for range senderCount {
		senders.Go(func() {
			for !isLoadOver.Load() && !t.Failed() && ctx.Err() == nil {
				body, expected, _ := formatLoadPayment(sentCount.Add(1))
				if answer := payer.sendRequest(http.MethodPost, "/v1/payments", body); !strings.Contains(answer, expected) {
					t.Errorf("the answer to %s lacks %s: %.600s", body, expected, answer)
				}
			}
		})
	}
	payeeEvents, payerEvents := map[string]string{}, map[string]string{}
	workers.Go(func() {
		payee.followInbox(hasEnded.Load, func(event gateway.InboxEvent) {
			if payeeEvents[event.ID] += fmt.Sprint(event.Type, " ", event.Status, ";"); event.Details["RmtInf/Ustrd"] != event.ID {
				t.Errorf("the details of %+v lack its ID", event)
			}
			if event.Status == types.StatusSettled {
				settledCount.Add(1)
			} else if event.Type == gateway.EventHold {
				workers.Go(func() {
					payee.sendRequest(http.MethodPost, "/v1/payments/member0/"+event.ID+"/accept?receipt=false", "")
				})
			}
		})
	})
	workers.Go(func() {
		payer.followInbox(hasEnded.Load, func(event gateway.InboxEvent) {
			payerEvents[event.ID] += fmt.Sprint(event.Type, " ", event.Status, ";")
			payerStatusCount.Add(1)
		})
	})

	random := rand.New(rand.NewPCG(1, 2))
	waitForLoad := func() {
		expected := settledCount.Load() + senderCount
		w.waitUntil("further payments have settled", func() bool { return settledCount.Load() >= expected || t.Failed() })
		time.Sleep(time.Duration(random.Int64N(int64(testSlot))))
	}
	for nodeIndex := range c.nodes {
		waitForLoad()
		c.nodes[nodeIndex].Kill()
		for _, index := range random.Perm(gatewayCount)[:gatewayKillsPerNodeKill] {
			gateways[index].Kill()
			startGateway(index)
			waitForLoad()
		}
		restarted, err := c.network.StartNode(nodeIndex, marrowPath, "node")
		w.requireNoError(err)
		c.nodes[nodeIndex] = restarted
		c.runMarrow(0, "status --wait active --timeout 1m --node", c.urls[nodeIndex])
	}
	isLoadOver.Store(true)
	senders.Wait()
	total := sentCount.Load()
	holdCount := (total + 2) / 3
	w.waitUntil("both inboxes have each payment", func() bool { return settledCount.Load() >= total && payerStatusCount.Load() >= holdCount })
	hasEnded.Store(true)
	workers.Wait()

	w.requireEqual("the payee's payment count", len(payeeEvents), total)
	w.requireEqual("the payer's payment count", len(payerEvents), holdCount)
	for number := int64(1); number <= total; number++ {
		id := fmt.Sprint("p", number)
		_, _, expected := formatLoadPayment(number)
		if w.requireEqual("the payee's events of "+id, payeeEvents[id], expected); strings.HasPrefix(expected, "hold") {
			w.requireEqual("the payer's events of "+id, payerEvents[id], "status settled;")
		}
	}
	const initialBalance = 100_000_000_00
	paidAmount := uint64(total * (total + 1) / 2)
	c.requireFields(c.runJSON(0, "balance member0/1"), jsonObject{"balance": types.FormatAmount(initialBalance-paidAmount, 2), "reserved": "0.00"})
	c.requireFields(c.runJSON(0, "balance member1/1"), jsonObject{"balance": types.FormatAmount(initialBalance+paidAmount, 2)})
	if t.Logf("%d payments; %d and %d repeated requests", total, payer.repeatCount.Load(), payee.repeatCount.Load()); payer.repeatCount.Load() == 0 {
		t.Error("no kill has interrupted a payment")
	}
}
