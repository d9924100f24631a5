package cli

import (
	"fmt"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/types"
)

// newPayingFixture finalizes the transfers of an earlier release, and returns the flags of "marrow pay".
func newPayingFixture(t *testing.T, earlier ...types.Transfer) (f *reportingFixture, flags string) {
	f = newFixtureWithGenesis(t, func(genesis *types.Genesis) {
		makeGenesisUnique(genesis)
		genesis.Currency = "EUR"
	})
	if len(earlier) > 0 {
		f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, earlier...))
	}
	f.network.FinalizeBlockAfter(time.Hour, nil) // The proof of the keys needs a block that is later than the clock.
	f.network.StartFinalizing()
	return f, f.formatOwnerFlags()
}

// formatOwnerFlags returns the flags of "marrow pay" for member 0's owner key and the banks of the test messages.
func (f *reportingFixture) formatOwnerFlags() string {
	directory := f.writeFile([]byte("AAAADEFF,member-0\nBBBBDEFF,member-1\n"))
	return " --key " + f.writeKey(f.network.MemberKeys[0]) + " --directory " + directory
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
	message := joinPayments(formatInterbankMessage(2), formatInterbankMessage(1))
	f.requireOutput(ExitFailure, "pay --id-element EndToEndId "+f.writeFile(message)+flags, "cannot be both")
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
	f.runCommand(ExitSuccess, formatCommand(2, "UETR"))
	// Later releases must derive the same IDs and memos.
	f.requireOutput(ExitSuccess, formatCommand(1, "UETR")+" --dry-run --json", `"id": "tx-1#afb1c476"`)
	f.requireOutput(ExitSuccess, formatCommand(1, "UETR")+" --dry-run --json", `"memo": "#30b6ee76#045ef594"`)
	for range 2 {
		f.runCommand(ExitSuccess, formatCommand(1, "UETR"))
		f.runCommand(ExitSuccess, formatCommand(2, "UETR"))
	}
	f.requireOutput(ExitFailure, formatCommand(3, "UETR|TxId"), "a payment with another party")
	f.requireOutput(ExitFailure, formatCommand(1, "InstrId"), "may repeat the transfer")
	f.requirePaidAmount(2 * 900_00)
}

func TestInterbankPaymentThatIsExportedAgainPaysNothingAgain(t *testing.T) {
	f, flags := newPayingFixture(t)
	message := formatInterbankMessage(1)
	f.runCommand(ExitSuccess, "pay "+f.writeFile(message)+flags)
	// An earlier release looks up only this ID.
	f.runCommand(ExitSuccess, "receipt member-0 RENT")
	for _, replacements := range [][]string{
		{"1</UETR>", "9</UETR>"}, {"1</UETR>", "9</UETR>", "tx-1", "tx-9"}, {"DE021", "DE029"}, {"900.00", "901.00"},
	} {
		changed := strings.NewReplacer(replacements...).Replace(string(message))
		f.requireOutput(ExitFailure, "pay "+f.writeFile([]byte(changed))+flags, "may repeat the transfer")
	}
	f.requireOutput(ExitFailure, "pay "+f.writeFile(removeElements(message, "UETR"))+flags, "may repeat the transfer")
	f.requireOutput(ExitFailure, "pay "+f.writeFile(removeElements(message, "UETR|TxId"))+flags, `"RENT" was used`)
	f.requirePaidAmount(900_00)
}

// joinPayments returns one message with the payments of two results of formatInterbankMessage.
func joinPayments(first, second []byte) []byte {
	payment := regexp.MustCompile(`(?s)<CdtTrfTxInf>.*</CdtTrfTxInf>`).Find(first)
	return []byte(strings.Replace(string(second), "1</NbOfTxs></GrpHdr>", "2</NbOfTxs></GrpHdr>"+string(payment), 1))
}

func TestPaymentsWithOneEndToEndIDSettleOnceInAnyOrder(t *testing.T) {
	first, second := formatInterbankMessage(1), formatInterbankMessage(2)
	sameContent := []byte(strings.Replace(string(first), "1</UETR>", "2</UETR>", 1))
	for name, messages := range map[string][][]byte{
		"together first": {joinPayments(first, second), joinPayments(second, first), second, first},
		"alone first":    {second, joinPayments(first, second), first},
		"same content":   {joinPayments(first, sameContent), joinPayments(sameContent, first), sameContent},
	} {
		t.Run(name, func(t *testing.T) {
			f, flags := newPayingFixture(t)
			for _, message := range messages {
				f.requireOutput(ExitSuccess, "pay --json "+f.writeFile(message)+flags, `"unknown_count": 0`)
			}
			f.requirePaidAmount(2 * 900_00)
		})
	}
}

func TestLaterPaymentTakesTheEndToEndIDOfOnePaidUnderAnotherReference(t *testing.T) {
	f, flags := newPayingFixture(t, apitest.NewTransfer("tx-1", 900_00))
	path := f.writeFile(joinPayments(formatInterbankMessage(1), formatInterbankMessage(2)))
	for range 2 {
		f.requireOutput(ExitSuccess, "pay --json --id-element TxId "+path+flags, `"settled_count": 2`)
	}
	f.requirePaidAmount(2 * 900_00)
}

func TestConcurrentRunsSettleEachPaymentWithOneEndToEndIDOnce(t *testing.T) {
	const paymentCount = 3
	f, flags := newPayingFixture(t)
	var group sync.WaitGroup
	for runIndex := range 2 * paymentCount {
		command := "pay " + f.writeFile(formatInterbankMessage(runIndex%paymentCount)) + flags
		group.Go(func() { f.runCommand(ExitSuccess, command) })
	}
	group.Wait()
	f.requirePaidAmount(paymentCount * 900_00)
}

func TestRowPaidWithAnotherEncodingPaysNothingAgain(t *testing.T) {
	f, flags := newPayingFixture(t, apitest.NewTransfer("mÃ¼ller", 5_00), apitest.NewTransfer("peña", 5_00))
	for id, option := range map[string]string{"müller": "", "pe\xf1a": " --encoding iso-8859-2"} {
		path := f.writeFile([]byte("id,to,amount\n" + id + ",member-1,5.00\n"))
		f.requireOutput(ExitFailure, "pay "+path+flags+option, "with another --encoding")
	}
	f.requirePaidAmount(10_00)
}

func TestOnlyOneEncodingPaysANewID(t *testing.T) {
	f, flags := newPayingFixture(t, apitest.NewTransfer("pańska", 5_00))
	formatCommand := func(id, encoding string) string {
		return "pay " + f.writeFile([]byte("id,to,amount\n"+id+",member-1,5.00\n")) + flags + " --encoding " + encoding
	}
	f.requireOutput(ExitFailure, formatCommand("pe\xf1a", "iso-8859-2"), "save the file as CSV UTF-8")
	f.runCommand(ExitSuccess, formatCommand("pa\xf1ska", "iso-8859-2"))
	f.requirePaidAmount(5_00)
	f.runCommand(ExitSuccess, formatCommand("pe\xf1a", "windows-1252"))
	f.requirePaidAmount(10_00)
	// The Big5 decoder maps these two bytes to text that the Big5 encoder rejects.
	f.runCommand(ExitSuccess, formatCommand("x\x88b", "windows-1252"))
	f.requireOutput(ExitFailure, formatCommand("x\x88b", "big5"), "save the file as CSV UTF-8")
	f.requirePaidAmount(15_00)
	f.runCommand(ExitSuccess, "pay "+f.writeFile([]byte("\ufeffid,to,amount\nłódź,member-1,5.00\n"))+flags+" --encoding windows-1252")
	f.requirePaidAmount(20_00)
}

// formatCustomerMessage returns a pain.001 message. Its UETR depends on exportNumber, and nothing else does.
func formatCustomerMessage(exportNumber int) []byte {
	return fmt.Appendf(nil, `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>
	<GrpHdr><MsgId>message</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr><PmtInf><PmtInfId>batch</PmtInfId>
	<DbtrAcct><Id><Othr><Id>member-0/0</Id></Othr></Id></DbtrAcct><CdtTrfTxInf>
	<PmtId><EndToEndId>invoice-7</EndToEndId><UETR>00000000-0000-4000-8000-%012d</UETR></PmtId>
	<Amt><InstdAmt Ccy="EUR">50.00</InstdAmt></Amt><CdtrAcct><Id><Othr><Id>member-1/0</Id></Othr></Id></CdtrAcct>
	</CdtTrfTxInf></PmtInf></CstmrCdtTrfInitn></Document>`, exportNumber)
}

func TestCustomerPaymentWithANewOrOmittedUETRPaysNothingAgain(t *testing.T) {
	f, flags := newPayingFixture(t)
	f.runCommand(ExitSuccess, "pay "+f.writeFile(formatCustomerMessage(1))+flags)
	for _, message := range [][]byte{formatCustomerMessage(2), removeElements(formatCustomerMessage(1), "UETR")} {
		f.requireOutput(ExitFailure, "pay "+f.writeFile(message)+flags, `ID "invoice-7" was used`)
	}
	f.requirePaidAmount(50_00)
}

func TestCustomerPaymentWithTheUETROfAnInterbankPaymentIsRefused(t *testing.T) {
	f, flags := newPayingFixture(t)
	f.runCommand(ExitSuccess, "pay "+f.writeFile(removeElements(formatInterbankMessage(1), "EndToEndId"))+flags)
	f.requireOutput(ExitFailure, "pay "+f.writeFile(formatCustomerMessage(1))+flags, "may repeat the transfer")
	f.requirePaidAmount(900_00)
}

func TestOfflineSignatureNeverUsesAFallbackID(t *testing.T) {
	f, flags := newPayingFixture(t)
	path := f.writeFile(joinPayments(formatInterbankMessage(1), formatInterbankMessage(2)))
	err := runOffline(t, func(a *app) *cobra.Command {
		a.genesisPath = writeJSONFile(path+".json", f.network.Genesis)
		return a.newSignCommand()
	}, "--file "+path+flags)
	if err == nil || !strings.Contains(err.Error(), "only 'marrow pay' can settle") {
		t.Errorf("error is %v, expected a refusal of the repeated EndToEndId", err)
	}
}

func TestIDInAnotherUnicodeNormalizationFormPaysNothingAgain(t *testing.T) {
	const composedID, decomposedID = "M\u00fcller-1", "Mu\u0308ller-1"
	for paidID, repeatedID := range map[string]string{composedID: decomposedID, decomposedID: composedID} {
		t.Run(fmt.Sprintf("%+q", paidID), func(t *testing.T) {
			f, flags := newPayingFixture(t)
			formatCommand := func(id, amount string) string {
				return "pay " + f.writeFile([]byte("id,to,amount\n"+id+",member-1,"+amount+"\n")) + flags + " --text-ids"
			}
			f.runCommand(ExitSuccess, formatCommand(paidID, "900.00"))
			f.requireOutput(ExitFailure, formatCommand(repeatedID, "900.00"), "in another Unicode normalization form")
			f.runCommand(ExitSuccess, formatCommand(paidID, "900.00"))
			f.requirePaidAmount(900_00)
		})
	}
}
