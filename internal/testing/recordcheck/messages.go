package main

import (
	"encoding/xml"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"marlowe.example/marrow/types"
)

// sendPaymentInitiation sends a pain.001 with several payments to payee, some of which exceed the balance.
func (h *hub) sendPaymentInitiation(payee *hub) {
	amountsByID, payments := map[string]uint64{}, ""
	for range 1 + rand.IntN(5) {
		id, amount := fmt.Sprint("id-", idCounter.Add(1)), 20_000+amountCounter.Add(1)
		if drawPercent(15) {
			amount += 1e15
		}
		amountsByID[id] = amount
		payments += fmt.Sprintf(`<CdtTrfTxInf><PmtId><EndToEndId>%s</EndToEndId></PmtId><Amt><InstdAmt Ccy="EUR">%s</InstdAmt></Amt>%s</CdtTrfTxInf>`,
			id, formatAmount(amount), formatCreditor(types.Account{Member: payee.name, Number: rand.Uint32N(3)}, amount))
	}
	message := formatDocument("pain.001.001.09", "CstmrCdtTrfInitn", formatHeader(fmt.Sprintf("<NbOfTxs>%d</NbOfTxs><InitgPty/>", len(amountsByID)))+
		fmt.Sprintf("<PmtInf><PmtInfId>p</PmtInfId><PmtMtd>TRF</PmtMtd><ReqdExctnDt><Dt>%s</Dt></ReqdExctnDt><Dbtr><Nm>Payer</Nm></Dbtr>%s</PmtInf>",
			time.Now().Format(time.DateOnly), payments))
	h.sendUntilDecided("/v1/payments", message, func(e *exchange) { checkInitiationReport(e, amountsByID) })
}

// checkInitiationReport requires a pain.002 with the ledger's final status for each payment, and a group status that agrees.
func checkInitiationReport(e *exchange, amountsByID map[string]uint64) {
	var report struct {
		GroupStatus string `xml:"CstmrPmtStsRpt>OrgnlGrpInfAndSts>GrpSts"`
		Payments    []struct {
			ID     string `xml:"OrgnlEndToEndId"`
			Status string `xml:"TxSts"`
		} `xml:"CstmrPmtStsRpt>OrgnlPmtInfAndSts>TxInfAndSts"`
	}
	err := xml.Unmarshal([]byte(e.Answer), &report)
	deferFinalCheck("pain.002 "+report.GroupStatus, func() {
		statusesByID, settledCount := map[string]string{}, 0
		for _, payment := range report.Payments {
			statusesByID[payment.ID] = payment.Status
		}
		isRight := err == nil && e.Status == 200 && len(report.Payments) == len(amountsByID)
		for id, amount := range amountsByID {
			first, expected := hubPayments[amount], "RJCT"
			if first != nil && first.code == codeSettled {
				expected, settledCount = "ACSC", settledCount+1
			}
			isRight = isRight && first != nil && statusesByID[id] == expected
		}
		expectedGroupStatus, isUniform := map[int]string{0: "RJCT", len(amountsByID): "ACSC"}[settledCount]
		if !isUniform {
			expectedGroupStatus = "PART"
		}
		if !isRight || report.GroupStatus != expectedGroupStatus {
			reportViolation("pain.002", e, "%d of %v have settled, and the report is %+v", settledCount, amountsByID, report)
		}
	})
}

// camtAccount is the part of a camt.052, camt.053 or camt.054 about one account.
type camtAccount struct {
	Account  types.Account `xml:"Acct>Id>Othr>Id"`
	End      time.Time     `xml:"FrToDt>ToDtTm"`
	Balances []struct {
		Type   string `xml:"Tp>CdOrPrtry>Cd"`
		Amount string `xml:"Amt"`
	} `xml:"Bal"`
	Entries []struct {
		Amount    string `xml:"Amt"`
		Indicator string `xml:"CdtDbtInd"`
		Reference string `xml:"AcctSvcrRef"`
	} `xml:"Ntry"`
}

// readCamtStatement reads the statement of one account, or of all, through a gateway.
func (h *hub) readCamtStatement() {
	defer time.Sleep(*slot)
	from, to, query := pickTimeRange()
	format := pickRandom([]string{"camt.052", "camt.053", "camt.053", "camt.054"})
	selector := pickRandom([]string{pickQueueAccount(h.member).String(), h.name + "/1", h.name + "/*"})
	e := h.sendGatewayRequest(fmt.Sprintf("/v1/statement?%s&format=%s&account=%s", query, format, selector), "")
	if e.Status != 200 {
		return
	}
	var document struct {
		Reports       []camtAccount `xml:"BkToCstmrAcctRpt>Rpt"`
		Statements    []camtAccount `xml:"BkToCstmrStmt>Stmt"`
		Notifications []camtAccount `xml:"BkToCstmrDbtCdtNtfctn>Ntfctn"`
	}
	err := xml.Unmarshal([]byte(e.Answer), &document)
	accounts := slices.Concat(document.Reports, document.Statements, document.Notifications)
	if err != nil || len(accounts) == 0 {
		reportViolation("undecodable response", e, "%v", err)
		return
	}
	deferFinalCheck(format, func() { checkCamtAccounts(e, accounts, selector, from, to) })
}

// checkCamtAccounts requires exactly the selected entries from the time from to the statement's end, and the balances around them.
func checkCamtAccounts(e *exchange, accounts []camtAccount, selector string, from, to time.Time) {
	lastHeight, end := uint64(len(blocks)-1), accounts[0].End
	firstHeight, endHeight := findHeight(from, lastHeight), findHeight(end, lastHeight)
	// An interim statement can end before from.
	firstHeight = min(firstHeight, endHeight)
	expectedEntries := map[types.Account][]string{}
	for _, current := range entries[findEntry(entries, firstHeight, 0):findEntry(entries, endHeight, 0)] {
		for indicator, account := range map[string]types.Account{"DBIT": current.from, "CRDT": current.to} {
			if selector == account.String() || selector == account.Member+"/*" {
				text := fmt.Sprintf("%d:%d %s %s", current.height, current.index, indicator, formatAmount(current.amount))
				expectedEntries[account] = append(expectedEntries[account], text)
			}
		}
	}
	for _, actual := range accounts {
		var texts []string
		for _, booked := range actual.Entries {
			texts = append(texts, fmt.Sprint(strings.TrimSuffix(booked.Reference, "-C"), " ", booked.Indicator, " ", booked.Amount))
		}
		if expected := expectedEntries[actual.Account]; !slices.Equal(slices.Sorted(slices.Values(texts)), slices.Sorted(slices.Values(expected))) {
			reportViolation("camt entries", e, "%v has %q, expected %q", actual.Account, texts, expected)
		}
		delete(expectedEntries, actual.Account)
		for _, balance := range actual.Balances {
			height := endHeight - 1
			if balance.Type == "OPBD" {
				height = firstHeight - 1
			}
			expected := formatAmount(balances[actual.Account].getValue(height))
			if balance.Amount != expected || end.After(to) || (balance.Type == "CLBD" && !end.Equal(to)) {
				reportViolation("camt balance", e, "%v has %+v until %v, expected %s at height %d", actual.Account, balance, end, expected, height)
			}
		}
	}
	if len(expectedEntries) > 0 {
		reportViolation("camt entries", e, "the statement omits %v", expectedEntries)
	}
}
