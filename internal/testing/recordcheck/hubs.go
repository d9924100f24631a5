package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

// hub is a member's payment system, which uses only the HTTP interface of its two gateways.
type hub struct {
	*member
	gateways [gatewaysPerHub]*gateway
	// decryptionHeight is 0 until the member has registered its decryption key.
	decryptionHeight atomic.Uint64
}

// paymentFields are those that a gateway's answer and an inbox event share.
type paymentFields struct {
	Member, ID, Reason, Amount string
	Status                     types.Status
	ReasonCode                 string `json:"reason_code"`
	From, To                   types.Account
	Height                     uint64
}

type gatewayAnswer struct {
	paymentFields
	Receipt *types.Receipt
	// Payment is set in the problem wrong_status.
	Payment *gatewayAnswer
}

var (
	// amountCounter gives each payment of a hub its own amount, which identifies it whatever ID a gateway derives.
	amountCounter atomic.Uint64

	// modelMutex guards these.
	hubPayments = map[uint64]*firstOutcome{}
	// hubReturns has the settled returns of gateways, by payer, original ID and name.
	hubReturns      = map[[3]string]*item{}
	returnedAmounts = map[*item]uint64{}
	// finalChecks need the whole chain.
	finalChecks []func()

	returnMemoPattern = regexp.MustCompile(`^Return(?: #(\S+))?(?: [A-Z0-9]{1,4})? of (\S+) (.+)$`)
	isoStatusPattern  = regexp.MustCompile(`<(?:Tx|Grp)Sts>(\w+)<`)
)

func runHubs() {
	var hubs []*hub
	var workers sync.WaitGroup
	for position, memberIndex := range hubMemberIndexes {
		hubs = append(hubs, &hub{member: members[memberIndex]})
		hubs[position].startGateways(position * gatewaysPerHub)
	}
	for position, h := range hubs {
		startLoops(&workers, *hubCount, func() { h.sendPayment(hubs[1-position]) })
		startLoops(&workers, 1, h.injectGatewayFault)
		startLoops(&workers, 1, func() { h.sendPaymentInitiation(hubs[1-position]) })
		startLoops(&workers, 1, h.readAccounts)
		startLoops(&workers, 1, h.readCamtStatement)
		workers.Go(func() { h.followInbox("latest", true) })
		workers.Go(func() { h.followInbox("", false) })
	}
	workers.Wait()
}

func deferFinalCheck(name string, check func()) {
	addCount("checked "+name, 1)
	modelMutex.Lock()
	defer modelMutex.Unlock()
	finalChecks = append(finalChecks, check)
}

// runFinalChecks requires modelMutex.
func runFinalChecks() {
	for _, check := range finalChecks {
		check()
	}
	finalChecks = nil
}

func checkLogs() {
	for _, path := range must(filepath.Glob(filepath.Join(*directory, "*.log"))) {
		checkConfidentiality(path, string(must(os.ReadFile(path))))
	}
}

// recordGatewayItem checks the first outcome of an item, which is nil for an operation, against the earlier ones of gateways.
func recordGatewayItem(signed *item, code types.Outcome) {
	if signed == nil || !isPayment(&signed.Transfer) || !isGatewayKey(signed.key) {
		return
	}
	match := returnMemoPattern.FindStringSubmatch(signed.Memo)
	if match == nil {
		if earlier := hubPayments[signed.Amount]; earlier != nil {
			reportViolation("payment with two IDs", nil, "%+v and %+v", *earlier.item, *signed)
		}
		hubPayments[signed.Amount] = firstOutcomes[signed.From.Member+" "+signed.ID]
		return
	} else if code != codeSettled {
		return
	}
	name, original := [3]string{match[2], match[3], match[1]}, firstOutcomes[match[2]+" "+match[3]]
	if hubReturns[name] != nil && match[1] != "" {
		reportViolation("repeated return", nil, "%+v and %+v", *hubReturns[name], *signed)
	}
	if hubReturns[name] = signed; !isPaidAt(original, signed.height) || original.item.From != signed.To || original.item.To != signed.From {
		reportViolation("return without a payment", nil, "%+v", *signed)
	} else if returnedAmounts[original.item] += signed.Amount; returnedAmounts[original.item] > original.item.Amount {
		reportViolation("returns above the original", nil, "%d of %+v", returnedAmounts[original.item], *original.item)
	}
	addCount("returns", 1)
}

// isPaidAt reports whether first, which may be nil, belongs to a payment that has moved money by height.
func isPaidAt(first *firstOutcome, height uint64) bool {
	if first == nil || first.item == nil || first.height > height || !isPayment(&first.item.Transfer) {
		return false
	}
	code, _, _ := first.getLatest(height)
	return code.Status() == "settled"
}

// readAccounts reads the balances and a statement through a gateway.
func (h *hub) readAccounts() {
	defer time.Sleep(*slot)
	e := h.sendGatewayRequest("/v1/balances", "")
	if list := decodeAnswer[struct {
		apitypes.AtBlock
		Balances []apitypes.Balance
	}](e); list != nil {
		var accounts []types.Account
		var totals, reserved []string
		for _, balance := range list.Balances {
			accounts, totals, reserved = append(accounts, balance.Account), append(totals, balance.Balance), append(reserved, balance.Reserved)
		}
		checkBalances(e, list.AtBlock, nil, accounts, totals)
		checkReserved(e, list.AtBlock, nil, accounts, reserved)
	}
	from, to, query := pickTimeRange()
	account := pickRandom([]types.Account{pickQueueAccount(h.member), {Member: h.name, Number: 1}})
	e = h.sendGatewayRequest(fmt.Sprintf("/v1/statement?%s&account=%v", query, account), "")
	if actual := decodeAnswer[statement](e); actual != nil {
		checkStatement(e, "gateway statement", actual, from, to, func(other types.Account) bool { return other == account })
	}
}

func formatCustomer(amount uint64) string { return fmt.Sprintf("%s%d <&> é", customerMarker, amount) }

func formatDocument(name, root, content string) string {
	return fmt.Sprintf(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:%s"><%s>%s</%[2]s></Document>`, name, root, content)
}

func formatHeader(extra string) string {
	return fmt.Sprintf("<GrpHdr><MsgId>m%d</MsgId><CreDtTm>%s</CreDtTm>%s</GrpHdr>", idCounter.Add(1), time.Now().UTC().Format(time.RFC3339), extra)
}

const settlementHeader = "<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>"

func isUETR(id string) bool { return !strings.HasPrefix(id, "id-") }

func formatCreditTransfer(id string, to types.Account, amount uint64, isInstant bool) string {
	references, instant, acceptance := "<EndToEndId>"+id+"</EndToEndId>", "", ""
	if isUETR(id) {
		references = "<EndToEndId>" + pickRandom([]string{"NOTPROVIDED", fmt.Sprint("e-", amount)}) + "</EndToEndId><UETR>" + id + "</UETR>"
	}
	if isInstant {
		instant = "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>"
		acceptedAt := time.Now().Add(-time.Duration(pickSkewed(14)) * *slot)
		acceptance = "<AccptncDtTm>" + acceptedAt.UTC().Format("2006-01-02T15:04:05.000Z") + "</AccptncDtTm>"
	}
	return formatDocument("pacs.008.001.08", "FIToFICstmrCdtTrf", formatHeader(settlementHeader)+fmt.Sprintf(
		`<CdtTrfTxInf><PmtId>%s</PmtId>%s<IntrBkSttlmAmt Ccy="EUR">%s</IntrBkSttlmAmt>%s<ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Payer</Nm></Dbtr>%s</CdtTrfTxInf>`,
		references, instant, formatAmount(amount), acceptance, formatCreditor(to, amount)))
}

func formatCreditor(account types.Account, amount uint64) string {
	customer := strings.NewReplacer("<", "&lt;", ">", "&gt;", "&", "&amp;").Replace(formatCustomer(amount))
	return fmt.Sprintf("<Cdtr><Nm>%s</Nm></Cdtr><CdtrAcct><Id><Othr><Id>%v</Id></Othr></Id></CdtrAcct>", customer, account)
}

// missingAccountNumber is that of an account that no member has.
const missingAccountNumber = 1 << 20

// sendPayment pays payee, and then perhaps cancels, recalls or looks up that payment.
func (h *hub) sendPayment(payee *hub) {
	id, amount, to := generateID(), 20_000+amountCounter.Add(1), types.Account{Member: payee.name, Number: rand.Uint32N(3)}
	path := "/v1/payments" + pickRandom([]string{"", "", "?wait=final"})
	if drawPercent(35) {
		if drawPercent(5) {
			to.Number = missingAccountNumber
		}
		h.sendUntilDecided(path, formatCreditTransfer(id, to, amount, drawPercent(75)), func(e *exchange) { checkStatusReport(e, amount) })
		reference := fmt.Sprintf("<%s>%s</%[1]s>", map[bool]string{true: "OrgnlUETR", false: "OrgnlEndToEndId"}[isUETR(id)], id)
		request := formatDocument("pacs.028.001.03", "FIToFIPmtStsReq", formatHeader("")+"<TxInf>"+reference+"</TxInf>")
		if e := h.sendGatewayRequest("/v1/payments", request); e.Status == 200 {
			checkStatusReport(e, amount)
		}
		return
	}
	request := map[string]any{"id": id, "to": to, "details": map[string]string{"Cdtr/Nm": formatCustomer(amount)}}
	term := pickRandom([]string{"", "hold", "hold", "queue"})
	if term != "" {
		request[term] = (time.Millisecond + rand.N(maxHoldSlots**slot)).String()
	}
	if term == "queue" {
		request["from"], request["to"] = pickQueueAccount(h.member), pickQueueAccount(payee.member)
		amount += rand.Uint64N(100) * 1e8
		request["details"] = map[string]string{"Cdtr/Nm": formatCustomer(amount)}
	}
	request["amount"] = formatAmount(amount)
	check := func(e *exchange) { checkGatewayAnswer(e, h.name, id, amount) }
	h.sendUntilDecided(path, string(must(json.Marshal(request))), check)
	switch path = "/v1/payments/" + h.name + "/" + id; {
	case isStopping.Load():
	case drawPercent(10):
		request["details"] = map[string]string{"Cdtr/Nm": formatCustomer(0)}
		h.sendUntilDecided("/v1/payments", string(must(json.Marshal(request))), func(e *exchange) {
			if addCount("checked reused ID", 1); e.code != "id_conflict" {
				reportViolation("reused ID", e, "a payment to another customer gets %s", e.Answer)
			}
		})
	case term == "queue" && drawPercent(50):
		h.sendUntilDecided(path+"/cancel", "{}", func(e *exchange) { checkResolution(e, h.name, id, "canceled") })
	case drawPercent(20):
		h.sendUntilDecided(path+"/recall", `{"reason":"DUPL"}`, func(e *exchange) { checkActionAnswer(e, h.name) })
	default:
		if e := pickRandom([]*hub{h, payee}).sendGatewayRequest(path, ""); e.Status == 200 && !strings.Contains(e.Answer, `"status":"unknown"`) &&
			!strings.Contains(e.Answer, `"status":"pending"`) {
			check(e)
		}
	}
}

// checkGatewayAnswer requires an outcome of the ID. amount is 0 if the request has none.
func checkGatewayAnswer(e *exchange, member, id string, amount uint64) {
	var answer gatewayAnswer
	if err := json.Unmarshal([]byte(e.Answer), &answer); e.Status == 409 && e.code == "wrong_status" {
		var problem struct{ Payment *gatewayAnswer }
		if json.Unmarshal([]byte(e.Answer), &problem) != nil || problem.Payment == nil {
			return
		}
		answer = *problem.Payment
	} else if err != nil || e.Status != 200 {
		reportViolation("gateway refusal", e, "%s", e.Answer)
		return
	}
	deferCheck("gateway answer "+string(answer.Status), answer.Height, func() {
		first := firstOutcomes[member+" "+id]
		if first == nil || first.item == nil {
			reportViolation("gateway answer", e, "the ID has no outcome: %s", e.Answer)
			return
		}
		atHeight := answer.Height
		if answer.Status.IsOpen() {
			atHeight = 0
		}
		code, height, _ := first.getLatest(atHeight)
		if answer.Status != code.Status() || answer.Reason != code.Reason() || answer.Height != height || answer.ID != id ||
			answer.To != first.item.To || answer.Amount != formatAmount(first.item.Amount) || (amount != 0 && amount != first.item.Amount) {
			reportViolation("gateway answer", e, "%+v, expected %v at height %d", answer.paymentFields, code, height)
		}
		if answer.Receipt != nil {
			checkReceipt(e, answer.Receipt, first, atHeight)
		}
	})
	if answer.Receipt != nil && rand.IntN(200) == 0 {
		verifyReceiptOffline(e, answer.Receipt)
	}
}

// checkResolution requires that success is reported only if the payment has expectedStatus.
func checkResolution(e *exchange, payer, id string, expectedStatus types.Status) {
	if answer := decodeAnswer[gatewayAnswer](e); answer != nil && answer.Status != expectedStatus {
		reportViolation("gateway resolution", e, "status %s, expected %s", answer.Status, expectedStatus)
	}
	checkGatewayAnswer(e, payer, id, 0)
}

// checkActionAnswer checks the answer to a return or a message of signer, which names its own ID.
func checkActionAnswer(e *exchange, signer string) {
	if answer := decodeAnswer[gatewayAnswer](e); answer != nil {
		checkGatewayAnswer(e, signer, answer.ID, 0)
	}
}

func findISOStatus(e *exchange) string {
	matches := isoStatusPattern.FindAllStringSubmatch(e.Answer, -1)
	if len(matches) == 0 {
		return ""
	}
	return matches[len(matches)-1][1]
}

// checkStatusReport checks a pacs.002 about the hub's payment of amount.
func checkStatusReport(e *exchange, amount uint64) {
	status := findISOStatus(e)
	deferFinalCheck("pacs.002 "+status, func() {
		first, isRight := hubPayments[amount], status == "PDNG"
		if first != nil {
			code, height, _ := first.getLatest(uint64(len(blocks)))
			hasEnded := code.Status().IsFinal() && blocks[height].time.Before(e.End.Add(*slot))
			isRight = isRight || (status == "ACSP" && first.code == codeReserved) ||
				(hasEnded && status == "ACSC" && code == codeSettled) || (hasEnded && status == "RJCT" && code != codeSettled)
		}
		isUnsent := e.Status == 422 && first == nil && strings.Contains(e.Request, fmt.Sprint("/", missingAccountNumber, "<"))
		if !isRight || (e.Status != 200 && (status != "PDNG" || !isUnsent)) {
			reportViolation("pacs.002 "+status, e, "first outcome %+v: %s", first, e.Answer)
		}
	})
}

// answerHold accepts a hold, rejects it, does both at once, or lets it time out.
func (h *hub) answerHold(event *inboxEvent) {
	var senders sync.WaitGroup
	path := "/v1/payments/" + event.Member + "/" + url.PathEscape(event.ID)
	if drawPercent(60) {
		senders.Go(func() {
			h.sendUntilDecided(path+"/accept", "{}", func(e *exchange) { checkResolution(e, event.Member, event.ID, "settled") })
		})
	}
	if drawPercent(20) {
		senders.Go(func() {
			h.sendUntilDecided(path+"/reject", `{"reason":"AC04"}`, func(e *exchange) { checkResolution(e, event.Member, event.ID, "rejected") })
		})
	}
	if event.Message != "" && event.isFromHub() {
		status := pickRandom([]string{"<TxSts>ACCP</TxSts>", "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC06</Cd></Rsn></StsRsnInf>"})
		report := formatDocument("pacs.002.001.10", "FIToFIPmtStsRpt", formatHeader("")+"<TxInfAndSts>"+event.quoteMessage()+status+"</TxInfAndSts>")
		h.sendUntilDecided("/v1/payments", report, func(e *exchange) { checkStatusReport(e, parseAmount(event.Amount)) })
	}
	senders.Wait()
}

// returnPayment sends four named returns at once, which usually exceed the payment in total.
func (h *hub) returnPayment(event *inboxEvent) {
	var senders sync.WaitGroup
	for number := range 4 {
		name, amount := fmt.Sprint("r", number), formatAmount(1+rand.Uint64N(parseAmount(event.Amount)*2/3+1))
		path, body := "/v1/payments/"+event.Member+"/"+url.PathEscape(event.ID)+"/return", fmt.Sprintf(`{"id":%q,"amount":%q,"reason":"AC04"}`, name, amount)
		if event.Message != "" && event.Type == "payment" && drawPercent(70) {
			path, body = "/v1/payments", formatDocument("pacs.004.001.10", "PmtRtr", formatHeader(settlementHeader)+
				"<TxInf><RtrId>"+name+"</RtrId>"+event.quoteMessage()+`<RtrdIntrBkSttlmAmt Ccy="EUR">`+amount+"</RtrdIntrBkSttlmAmt></TxInf>")
		}
		senders.Go(func() {
			h.sendUntilDecided(path, body, func(e *exchange) {
				checkReturnAnswer(e, [3]string{event.Member, event.ID, name}, amount)
				if path != "/v1/payments" {
					checkActionAnswer(e, h.name)
				}
			})
		})
	}
	senders.Wait()
}

// checkReturnAnswer requires that a named return has settled exactly if the hub was told so.
func checkReturnAnswer(e *exchange, name [3]string, amount string) {
	status := findISOStatus(e)
	isReported := status == "ACSC" || (e.Status == 200 && strings.Contains(e.Answer, `"status":"settled"`))
	if e.Status != 200 && e.code != "exceeds_payment" || status == "PDNG" {
		reportViolation("gateway refusal", e, "%s", e.Answer)
		return
	}
	deferFinalCheck(fmt.Sprint("return settled=", isReported), func() {
		if settled := hubReturns[name]; (settled != nil) != isReported || (isReported && formatAmount(settled.Amount) != amount) {
			reportViolation("return answer", e, "%v is %+v: %s", name, settled, e.Answer)
		}
	})
}
