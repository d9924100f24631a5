package iso20022

import (
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

var testTexts = []string{
	"", " ", "DE", "DE36210501700024690959", "BIRCDEFF", "529900T8BM49AURSDO55", "AC04", "2027-01-08T09:30:00Z",
	"</Nm>&]]>", "\xff\x01\ufffe", "a\r\n",
	"00000000-0000-4000-8000-000000000001", "\x1f", strings.Repeat("a\x1f", 9), strings.Repeat("𐍈", 141),
}

func pickText(random *rand.Rand) string { return testTexts[random.IntN(len(testTexts))] }

func generateDetails(random *rand.Rand) Details {
	var plaintext []byte
	for range random.IntN(100) {
		plaintext = append(plaintext, byte(1+random.IntN(90)))
		plaintext = append(plaintext, pickText(random)+fieldTerminator...)
	}
	return testnet.Must(DecodeDetails(plaintext))
}

func TestStatementIsValidForAnyDetails(t *testing.T) {
	entry := apitypes.Entry{
		AtBlock: apitypes.AtBlock{BlockTime: time.Unix(1, 0)}, Cursor: "1:0", Kind: types.EntryTransfer, ID: "a",
		From: types.Account{Member: "acme"}, To: types.Account{Member: "birch"}, Amount: "1", Details: "encrypted",
	}
	for kind, expectedBalances := range map[Kind]string{KindAccountReport: "OPBD ITBD ITAV", KindStatement: "OPBD ITBD ITAV", KindNotification: ""} {
		t.Run(string(kind), func(t *testing.T) {
			options := StatementOptions{Kind: kind, Selector: types.SelectMember("birch"), Currency: "EUR", TimeZone: time.UTC}
			statement, random := testnet.Must(NewStatement(options)), rand.New(rand.NewPCG(1, 2))
			defer statement.Close()
			for range 1000 {
				testnet.Must(0, statement.AddEntry(&entry, generateDetails(random), ""))
			}
			statement.SetAvailableBalance(0, 7)
			message := captureMessage(func(w io.Writer) error {
				return statement.WriteMessage(w, Period{From: entry.BlockTime, To: entry.BlockTime})
			})
			header, _, _ := strings.Cut(message, "<Ntry>")
			if balances, count := listTexts(header, "Cd"), strings.Count(message, "<Ntry>"); balances != expectedBalances || count != 1000 {
				t.Errorf("the message has the balances %q and %d entries, expected %q and 1000", balances, count, expectedBalances)
			}
			requireValidMessages(t, kind.formatWrittenName(), message)
		})
	}
}

func TestInboxMessagesAreValidForAnyDetails(t *testing.T) {
	for kind, write := range noticeWriters {
		t.Run(string(kind), func(t *testing.T) {
			var messages []string
			random := rand.New(rand.NewPCG(3, 4))
			for index := range 300 {
				n := newTestNotice()
				p := n.Original
				n.ID, n.ReasonCode, n.ReasonText, n.IsAccepted = pickText(random), pickText(random), pickText(random), index%2 == 0
				p.MessageID, p.ID, p.Memo, p.Details = pickText(random), pickText(random), pickText(random), generateDetails(random)
				if index%5 == 0 {
					p.Details, p.Deadline = nil, time.Time{}
				}
				messages = append(messages, captureMessage(func(w io.Writer) error { return write(w, n) }))
			}
			requireValidMessages(t, kind.formatWrittenName(), messages...)
		})
	}
}
