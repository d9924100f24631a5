package cli

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/types"
)

// newPayingFixture finalizes the transfers of an earlier release, and returns the flags of "marrow pay".
func newPayingFixture(t *testing.T, earlier ...types.Transfer) (f *reportingFixture, flags string) {
	f = newFixtureWithGenesis(t, func(genesis *types.Genesis) { genesis.Currency = "EUR" })
	if len(earlier) > 0 {
		f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, earlier...))
	}
	f.network.FinalizeBlock() // The proof of the keys needs a block.
	f.network.StartFinalizing()
	directory := f.writeFile([]byte("AAAADEFF,member-0\nBBBBDEFF,member-1\n"))
	return f, " --key " + f.writeKey(f.network.MemberKeys[0]) + " --directory " + directory
}

func (f *reportingFixture) requirePaidAmount(expected uint64) {
	f.Helper()
	if actual := f.network.GetPaidAmount(); actual != expected {
		f.Errorf("the paid amount is %d minor units, expected %d", actual, expected)
	}
}

func removeElements(message []byte, namePattern string) []byte {
	return regexp.MustCompile(`<(`+namePattern+`)>[^<]*</\w+>`).ReplaceAll(message, nil)
}

func TestNoIDElementPaysAMessageAgain(t *testing.T) {
	f, flags := newPayingFixture(t)
	path := f.writeFile(formatInterbankMessage(1))
	for _, element := range []string{"TxId", "EndToEndId", "UETR"} {
		f.runCommand(ExitSuccess, "pay "+path+flags+" --id-element "+element)
	}
	f.requirePaidAmount(900_00)
}

func TestMessagePaidUnderAnotherReferencePaysNothingAgain(t *testing.T) {
	for element, id := range map[string]string{"EndToEndId": "RENT", "TxId": "tx-1"} {
		t.Run(element, func(t *testing.T) {
			f, flags := newPayingFixture(t, apitest.NewTransfer(id, 900_00))
			command := "pay " + f.writeFile(formatInterbankMessage(1)) + flags
			f.requireOutput(ExitFailure, command, "pass --id-element "+element)
			f.requireOutput(ExitFailure, command+" --id-element UETR", "pass --id-element "+element)
			f.requireOutput(ExitSuccess, command+" --json --id-element "+element, `"repeated_count": 1`)
			f.requirePaidAmount(900_00)
		})
	}
}

func TestOneTransferIsNotTheOutcomeOfTwoPayments(t *testing.T) {
	f, flags := newPayingFixture(t, apitest.NewTransfer("RENT", 900_00))
	second := regexp.MustCompile(`(?s)<CdtTrfTxInf>.*</CdtTrfTxInf>`).Find(formatInterbankMessage(2))
	message := strings.Replace(string(formatInterbankMessage(1)),
		"1</NbOfTxs></GrpHdr>", "2</NbOfTxs></GrpHdr>"+string(second), 1)
	f.requireOutput(ExitFailure, "pay --id-element EndToEndId "+f.writeFile([]byte(message))+flags, "cannot be both")
}

// The sender has issued a rejected payment again under a new ID.
func TestMessageRejectedUnderAnotherReferenceIsNotPaid(t *testing.T) {
	const amount = 1 << 50
	f, flags := newPayingFixture(t, apitest.NewTransfer("RENT", amount))
	message := strings.Replace(string(formatInterbankMessage(1)), "900.00", types.FormatAmount(amount, 2), 1)
	f.requireOutput(ExitFailure, "pay "+f.writeFile([]byte(message))+flags, `"RENT", which was rejected`)
}

func TestReusedEndToEndIDIsNotReportedAsSettled(t *testing.T) {
	f, flags := newPayingFixture(t)
	formatCommand := func(customerNumber int, removedPattern string) string {
		return "pay " + f.writeFile(removeElements(formatInterbankMessage(customerNumber), removedPattern)) + flags
	}
	// Later releases must derive the same IDs and memos.
	f.requireOutput(ExitSuccess, formatCommand(1, "UETR")+" --dry-run --json", `"id": "tx-1#afb1c476"`)
	f.requireOutput(ExitSuccess, formatCommand(1, "UETR")+" --dry-run --json", `"memo": "#11452a8d"`)
	for range 2 {
		f.runCommand(ExitSuccess, formatCommand(1, "UETR"))
		f.runCommand(ExitSuccess, formatCommand(2, "UETR"))
		f.runCommand(ExitSuccess, formatCommand(3, "UETR|TxId"))
	}
	f.requireOutput(ExitFailure, formatCommand(4, "UETR|TxId"), "a payment with another party")
	f.requireOutput(ExitFailure, formatCommand(1, "InstrId"), "may repeat the transfer")
	f.requirePaidAmount(3 * 900_00)
}

func TestRowPaidWithAnotherEncodingPaysNothingAgain(t *testing.T) {
	f, flags := newPayingFixture(t, apitest.NewTransfer("mÃ¼ller", 5_00), apitest.NewTransfer("peña", 5_00))
	for id, option := range map[string]string{"müller": "", "pe\xf1a": " --encoding iso-8859-2"} {
		path := f.writeFile([]byte("id,to,amount\n" + id + ",member-1,5.00\n"))
		f.requireOutput(ExitFailure, "pay "+path+flags+option, "with another --encoding")
	}
	f.requirePaidAmount(10_00)
}
