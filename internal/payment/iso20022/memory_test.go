package iso20022

import (
	"io"
	"runtime"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestInheritedDetailsAreBounded(t *testing.T) {
	const paymentCount = 20_000
	var address string
	for name := range strings.FieldsSeq("StrtNm BldgNb PstCd TwnNm Ctry AdrLine") {
		address += "<" + name + ">" + strings.Repeat("x", 1000) + "</" + name + ">"
	}
	message := `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn><PmtInf><Dbtr><PstlAdr>` + address +
		"</PstlAdr></Dbtr>" + strings.Repeat("<CdtTrfTxInf/>", paymentCount) + "</PmtInf></CstmrCdtTrfInitn></Document>"
	detailsBytes := 0
	_, err := Read(strings.NewReader(message), func(payment *Payment) { detailsBytes += len(payment.Details) })
	if err == nil || !strings.Contains(err.Error(), "repeat more than 64 MiB") || detailsBytes > 80<<20 {
		t.Errorf("error is %v after %d bytes of details, expected a refusal within 80 MiB", err, detailsBytes)
	}
}

func measureHeapBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestStatementOfAlternatingAccountsHasConstantMemory(t *testing.T) {
	const entryCount = 15_000
	statement := testnet.Must(NewStatement(StatementOptions{Selector: types.SelectMember("acme"), Currency: "EUR", TimeZone: time.UTC}))
	defer statement.Close()
	statement.OpenAccount(0, entryCount+1)
	entry := &apitypes.Entry{Kind: types.EntryTransfer, From: types.Account{Member: "acme"}, To: types.Account{Member: "acme", Number: 1}, Amount: "1"}
	testnet.Must(0, statement.AddEntry(entry, nil, ""))
	initialBytes := measureHeapBytes()
	for range entryCount {
		testnet.Must(0, statement.AddEntry(entry, nil, ""))
	}
	if growthBytes := measureHeapBytes() - initialBytes; growthBytes > 16*entryCount {
		t.Errorf("the heap has grown by %d bytes for %d entries", growthBytes, entryCount)
	}
	testnet.Must(0, statement.WriteMessage(io.Discard, Period{}))
}
