package iso20022

import (
	"bytes"
	"io"
	"maps"
	"regexp"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

var noticeWriters = map[Kind]func(io.Writer, *Notice) error{
	KindCreditTransfer: func(w io.Writer, n *Notice) error { return WriteCreditTransfer(w, n.Original) },
	KindStatusReport: func(w io.Writer, n *Notice) error {
		return WritePaymentStatus(w, n, Result{Status: types.StatusRejected, ReasonCode: n.ReasonCode, Reason: n.ReasonText})
	},
	KindReturn: WriteReturn, KindRecall: WriteRecall, KindRecallAnswer: WriteRecallAnswer,
}

func newTestNotice() *Notice {
	_, payment, _ := parsePayment(readInstantPayment())
	blockTime := time.Date(2027, 1, 8, 8, 30, 2, 0, time.UTC)
	return &Notice{
		MessageID: "90:1", ID: "notice-1", Time: blockTime.Add(time.Hour), Amount: "10.50", ReasonCode: "AC04", ReasonText: "<b>&amp; ü",
		Original: &LedgerPayment{
			MessageID: "12:3", ID: payment.UETR, From: types.Account{Member: "acme"}, To: types.Account{Member: "birch", Number: 2},
			Amount: "1250.50", Currency: "EUR", Memo: "#5f0c21d9/0b7e44a1", Time: blockTime, Deadline: blockTime.Add(5123 * time.Millisecond),
			Details: testnet.Must(DecodeDetails(payment.Details)),
		},
	}
}

func TestIncomingHoldHasThePayersDetails(t *testing.T) {
	original := newTestNotice().Original
	initialDetails := maps.Clone(original.Details)
	write := func(w io.Writer) error { return WriteCreditTransfer(w, original) }
	message := captureMessage(write)
	if !maps.Equal(original.Details, initialDetails) || message != captureMessage(write) {
		t.Error("WriteCreditTransfer has modified its input, or gives another message for it")
	}
	if actual := listTexts(message, "MsgId|Cd|MmbId|ClrSysRef|RjctTm"); actual != "12:3 INST acme birch 12:3 08:30:07.123Z" {
		t.Errorf("the ledger's values are %q", actual)
	}
	_, sent, _ := parsePayment(readInstantPayment())
	_, received, err := parsePayment(regexp.MustCompile(`(?s)<SttlmTmReq>.*</SttlmTmReq>`).ReplaceAllString(message, ""))
	if err != nil || received.Err != nil {
		t.Fatalf("errors are %v and %v", err, received)
	}
	expected := bytes.Replace(sent.Details, []byte(sent.MessageID), []byte("12:3"), 1)
	if !bytes.Equal(received.Details, expected) || received.Amount != sent.Amount || !received.IsInstant {
		t.Errorf("received %+v, expected the details %q", received, expected)
	}
}

func TestPaymentWithoutDetailsHasTheLedgersValues(t *testing.T) {
	p := newTestNotice().Original
	p.Details, p.Deadline, p.ID, p.Memo = nil, time.Time{}, "rent-1", "Rent <May>"
	_, received, err := parsePayment(captureMessage(func(w io.Writer) error { return WriteCreditTransfer(w, p) }))
	if err != nil || received.Err != nil || received.EndToEndID != p.ID || received.Remittance != p.Memo || received.IsInstant ||
		received.Debtor.AccountNumber != p.From.String() || received.Creditor.AccountNumber != p.To.String() {
		t.Errorf("received %+v and error %v", received, err)
	}
}

func TestNoticesAreReadAsWritten(t *testing.T) {
	n := newTestNotice()
	for kind, recipient := range map[Kind]string{KindStatusReport: "", KindReturn: "acme", KindRecall: "birch", KindRecallAnswer: "acme"} {
		data := []byte(captureMessage(func(w io.Writer) error { return noticeWriters[kind](w, n) }))
		request := testnet.Must(ParseRequest(data))
		a := request.Actions[0]
		if testnet.Must(DetectKind(data)) != kind || request.Kind != kind || request.ID != n.MessageID || len(request.Actions) != 1 ||
			a.ID != n.ID || a.References != n.Original.Details.getReferences() || a.OriginalMessageID != "12:3" ||
			a.ClearingReference != "12:3" || strings.TrimPrefix(strings.Join(a.InstructedAgent, " "), "MMBID:") != recipient || a.IsAccepted || a.ReasonCode != n.ReasonCode ||
			a.ReasonText != n.ReasonText || a.Debtor.IBAN != "DE07512108001245126162" || a.Creditor.Bank[0] != "BIRCDEFFXXX" ||
			(a.Amount+a.Currency == "10.5EUR") != (kind == KindReturn) {
			t.Errorf("%s: request is %+v", kind, request)
		}
	}
}
