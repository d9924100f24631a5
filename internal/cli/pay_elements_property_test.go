package cli

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/testing/testnet"
)

// messageTemplate is a pacs.008 payment in which {NAME} stands for an element of optionalElements or a reference.
const messageTemplate = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
	<GrpHdr><MsgId>message</MsgId>{BtchBookg}<NbOfTxs>1</NbOfTxs>{SttlmInf}</GrpHdr><CdtTrfTxInf>
	<PmtId>{InstrId}{references}{ClrSysRef}</PmtId>{PmtTpInf}<IntrBkSttlmAmt Ccy="EUR">900.00</IntrBkSttlmAmt>
	<IntrBkSttlmDt>{date}</IntrBkSttlmDt>{SttlmPrty}{SttlmTmIndctn}{AccptncDtTm}{PoolgAdjstmntDt}{InstdAmt}{XchgRate}{ChrgBr}{ChrgsInf}{PrvsInstgAgt1}
	<UltmtDbtr>{UltmtDbtr/Nm}{UltmtDbtr/Id}</UltmtDbtr>{InitgPty}<Dbtr>{Dbtr/Nm}{Dbtr/PstlAdr}</Dbtr>
	<DbtrAcct><Id><Othr><Id>4711</Id></Othr></Id>{DbtrAcct/Tp}{DbtrAcct/Ccy}{DbtrAcct/Prxy}</DbtrAcct>
	<DbtrAgt><FinInstnId><BICFI>AAAADEFF</BICFI>{DbtrAgt/LEI}{DbtrAgt/Nm}</FinInstnId></DbtrAgt>
	<CdtrAgt><FinInstnId><BICFI>BBBBDEFF</BICFI>{CdtrAgt/PstlAdr}</FinInstnId></CdtrAgt><Cdtr>{Cdtr/Nm}{Cdtr/CtctDtls}</Cdtr>
	<CdtrAcct><Id><IBAN>DE021</IBAN></Id>{CdtrAcct/Nm}</CdtrAcct><UltmtCdtr>{UltmtCdtr/Nm}{UltmtCdtr/PstlAdr}</UltmtCdtr>
	{Purp}{RgltryRptg}{Tax}{RltdRmtInf}<RmtInf>{Ustrd}<Strd><RfrdDocInf>{Nb}{RltdDt}</RfrdDocInf>{RfrdDocAmt}{CdtrRefInf}{Invcr}{AddtlRmtInf}</Strd></RmtInf>
	</CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`

type elementRole int

const (
	// roleIgnored is an element that does not identify a payment.
	roleIgnored elementRole = iota
	// roleTagged is an element in which a payment must agree with a transfer to be confirmed by it.
	roleTagged
	// roleSubject is roleTagged, and two values of it show two payments unless they have one TxId.
	roleSubject
)

// optionalElements have the path of their text, in which # stands for the digit that selects a value.
var optionalElements = map[string]struct {
	path, text string
	role       elementRole
}{
	"BtchBookg": {"BtchBookg", "true", roleIgnored}, "SttlmInf": {"SttlmInf/SttlmMtd", "CLRG", roleIgnored},
	"InstrId": {"InstrId", "instruction-#", roleIgnored}, "ClrSysRef": {"ClrSysRef", "#", roleIgnored},
	"PmtTpInf": {"PmtTpInf/SvcLvl/Prtry", "#", roleIgnored}, "SttlmPrty": {"SttlmPrty", "HIGH", roleIgnored},
	"SttlmTmIndctn": {"SttlmTmIndctn/DbtDtTm", "2026-01-0#T09:00:00", roleIgnored},
	"AccptncDtTm":   {"AccptncDtTm", "2026-01-0#T09:00:00", roleIgnored}, "PoolgAdjstmntDt": {"PoolgAdjstmntDt", "2026-01-0#", roleIgnored},
	"InstdAmt": {"InstdAmt", "90#", roleIgnored}, "XchgRate": {"XchgRate", "1.#", roleIgnored}, "ChrgBr": {"ChrgBr", "SLEV", roleIgnored},
	"ChrgsInf": {"ChrgsInf/Amt", "#", roleIgnored}, "PrvsInstgAgt1": {"PrvsInstgAgt1/FinInstnId/Nm", "#", roleIgnored},
	"InitgPty": {"InitgPty/Nm", "#", roleIgnored}, "RgltryRptg": {"RgltryRptg/Dtls/Inf", "#", roleIgnored},
	"Dbtr/PstlAdr": {"PstlAdr/TwnNm", "#", roleIgnored}, "Cdtr/CtctDtls": {"CtctDtls/Nm", "#", roleIgnored},
	"DbtrAcct/Tp": {"Tp/Prtry", "#", roleIgnored}, "DbtrAcct/Ccy": {"Ccy", "EUR", roleIgnored}, "DbtrAcct/Prxy": {"Prxy/Id", "#", roleIgnored},
	"DbtrAgt/Nm": {"Nm", "#", roleIgnored}, "CdtrAgt/PstlAdr": {"PstlAdr/TwnNm", "#", roleIgnored}, "CdtrAcct/Nm": {"Nm", "#", roleIgnored},

	"DbtrAgt/LEI":  {"LEI", "529900T8BM49AURSDO5#", roleTagged},
	"UltmtDbtr/Id": {"Id/PrvtId/Othr/Id", "#", roleTagged}, "UltmtCdtr/PstlAdr": {"PstlAdr/TwnNm", "#", roleTagged},
	"Purp": {"Purp/Prtry", "#", roleTagged}, "Tax": {"Tax/RefNb", "#", roleTagged}, "RltdRmtInf": {"RltdRmtInf/RmtId", "#", roleTagged},
	"RltdDt": {"RltdDt", "2026-01-0#", roleTagged}, "RfrdDocAmt": {"RfrdDocAmt/DuePyblAmt", "90#", roleTagged}, "Invcr": {"Invcr/Nm", "#", roleTagged},

	"Dbtr/Nm": {"Nm", "debtor #", roleSubject}, "Cdtr/Nm": {"Nm", "creditor #", roleSubject},
	"UltmtDbtr/Nm": {"Nm", "employer #", roleSubject}, "UltmtCdtr/Nm": {"Nm", "employee #", roleSubject},
	"Ustrd": {"Ustrd", "text #", roleSubject}, "Nb": {"Nb", "document #", roleSubject},
	"CdtrRefInf": {"CdtrRefInf/Ref", "reference #", roleSubject}, "AddtlRmtInf": {"AddtlRmtInf", "addition #", roleSubject},
}

// messageExport is one form of a payment. valuesByElement omits an element with the value 0.
type messageExport struct {
	testPayment
	valuesByElement map[string]int
}

var placeholderPattern = regexp.MustCompile(`\{.*?\}`)

func (e messageExport) formatMessage() []byte {
	return []byte(placeholderPattern.ReplaceAllStringFunc(messageTemplate, func(placeholder string) string {
		name := strings.Trim(placeholder, "{}")
		if e.valuesByElement[name] == 0 {
			return map[string]string{"references": e.formatReferences(), "date": e.formatDate()}[name]
		}
		text := strings.ReplaceAll(optionalElements[name].text, "#", fmt.Sprint(e.valuesByElement[name]))
		for _, element := range slices.Backward(strings.Split(optionalElements[name].path, "/")) {
			text = "<" + element + ">" + text + "</" + element + ">"
		}
		return text
	}))
}

// sendMessage returns the error of "marrow pay", or of "marrow tx submit" if isOffline is set.
func (f *reportingFixture) sendMessage(message []byte, flags string, isOffline bool) error {
	path := f.writeFile(message)
	if !isOffline {
		return f.runPay(path + flags)
	}
	return f.submitFile(f.signFile(path, flags))
}

// signFile returns the path of the output of "marrow tx sign" for the payment file at path.
func (f *reportingFixture) signFile(path, flags string) string {
	return f.signTransaction("--file " + path + flags)
}

// signTransaction returns the path of the output of "marrow tx sign" with flags.
func (f *reportingFixture) signTransaction(flags string) string {
	var signed bytes.Buffer
	testnet.Must(0, runOffline(f.T, func(a *app) *cobra.Command {
		command := a.newSignCommand()
		a.stdout = &signed
		a.addCommonFlags(command.Flags())
		return command
	}, flags+" --block-time "+formatTime(f.network.Now())+" --genesis "+f.writeGenesisFile()))
	return f.writeFile(signed.Bytes())
}

// submitFile returns the error of "marrow tx submit" with arguments.
func (f *reportingFixture) submitFile(arguments string) error {
	return runOffline(f.T, func(a *app) *cobra.Command {
		command := a.newSubmitCommand()
		a.addCommonFlags(command.Flags())
		return command
	}, arguments+" --node "+f.node.URL+" --genesis "+f.writeGenesisFile())
}

// checkElementChange pays a message, and sends it again with name changed from oldValue to newValue.
func checkElementChange(t *testing.T, random *rand.Rand, name string, oldValue, newValue int) {
	f, ownerFlags, paymentKeyFlags := newTwoKeyFixture(t)
	first := messageExport{testPayment{uetrNumber: 1, ageDays: 1, transactionID: "tx-1"}, map[string]int{}}
	if first.endToEndID = pickElement(random, "INV-7", "INV-7", ""); first.endToEndID != "" {
		first.transactionID = pickElement(random, "tx-1", "")
	}
	if random.IntN(2) == 0 {
		for _, other := range slices.Sorted(maps.Keys(optionalElements)) {
			first.valuesByElement[other] = random.IntN(2)
		}
	}
	second := messageExport{first.testPayment, maps.Clone(first.valuesByElement)}
	first.valuesByElement[name], second.valuesByElement[name] = oldValue, newValue
	if err := f.sendMessage(first.formatMessage(), pickElement(random, ownerFlags, paymentKeyFlags), random.IntN(2) == 0); err != nil {
		t.Fatal(err)
	}
	newExport, role := second, optionalElements[name].role
	if newExport.uetrNumber = 2; first.transactionID != "" {
		newExport.ageDays = random.IntN(2)
	}
	isOtherPayment := role == roleSubject && oldValue != 0 && newValue != 0 && first.transactionID == ""
	for _, flags := range []string{ownerFlags, paymentKeyFlags} {
		for _, isOffline := range []bool{false, true} {
			if err := f.sendMessage(second.formatMessage(), flags, isOffline); (err == nil) != (role == roleIgnored) {
				t.Errorf("with the same UETR, offline %v, error is %v for %s", isOffline, err, second.formatMessage())
			}
			if !isOtherPayment {
				if err := f.sendMessage(newExport.formatMessage(), flags, isOffline); err == nil || getExitCode(err) != ExitFailure {
					t.Fatalf("with a new UETR, offline %v, error is %v, expected a refusal of %s", isOffline, err, newExport.formatMessage())
				}
			}
		}
	}
	if f.requirePaidAmount(900_00); isOtherPayment {
		f.runCommand(ExitSuccess, "pay "+f.writeFile(newExport.formatMessage())+pickElement(random, ownerFlags, paymentKeyFlags))
		f.requirePaidAmount(2 * 900_00)
	}
}

func TestChangedOptionalElementNeitherRepeatsNorConfirmsAPayment(t *testing.T) {
	for index, name := range slices.Sorted(maps.Keys(optionalElements)) {
		for changeIndex, values := range [][2]int{{0, 1}, {1, 0}, {1, 2}} {
			t.Run(fmt.Sprint(name, values), func(t *testing.T) {
				checkElementChange(t, rand.New(rand.NewPCG(uint64(index), uint64(changeIndex))), name, values[0], values[1])
			})
		}
	}
}

func TestNewExportWithOtherReferencesIsRefusedByEveryKeyAndCommand(t *testing.T) {
	const purpose, text = "<Purp><Cd>SUPP</Cd></Purp>", "<RmtInf><Ustrd>Invoice 42</Ustrd></RmtInf>"
	for name, exports := range map[string][2]testPayment{
		"other Unicode form": {
			{endToEndID: "a", uetrNumber: 1, trailer: "<RmtInf><Ustrd>Miete März</Ustrd></RmtInf>"},
			{endToEndID: "a", uetrNumber: 2, trailer: "<RmtInf><Ustrd>Miete\u00a0Ma\u0308rz</Ustrd></RmtInf>"},
		},
		"omitted purpose":    {{endToEndID: "a", uetrNumber: 1, trailer: purpose}, {endToEndID: "a", uetrNumber: 2}},
		"added text":         {{endToEndID: "a", transactionID: "tx", uetrNumber: 1, ageDays: 9}, {endToEndID: "a", transactionID: "tx", uetrNumber: 2, trailer: text}},
		"omitted EndToEndId": {{endToEndID: "a", uetrNumber: 1}, {uetrNumber: 1}},
		"new UETR and date":  {{transactionID: "tx", uetrNumber: 1, ageDays: 1}, {transactionID: "tx", uetrNumber: 2}},
		"TxId replaces UETR": {{uetrNumber: 1, ageDays: 2, trailer: purpose}, {transactionID: "tx"}},
		"UETR replaces TxId": {{transactionID: "tx", ageDays: 2, trailer: text}, {uetrNumber: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			f, ownerFlags, paymentKeyFlags := newTwoKeyFixture(t)
			f.runCommand(ExitSuccess, "pay "+f.writeFile(exports[0].formatPacs008())+ownerFlags)
			for _, flags := range []string{ownerFlags, paymentKeyFlags} {
				for _, isOffline := range []bool{false, true} {
					if err := f.sendMessage(exports[1].formatPacs008(), flags, isOffline); err == nil || getExitCode(err) != ExitFailure {
						t.Errorf("offline %v: error is %v, expected a refusal", isOffline, err)
					}
				}
			}
			f.requirePaidAmount(900_00)
		})
	}
}

func TestPaymentWithTaxDataIsNotConfirmedByOneWithout(t *testing.T) {
	f, flags := newPayingFixture(t)
	f.runCommand(ExitSuccess, "pay "+f.writeFile(testPayment{endToEndID: "tax"}.formatPain001())+flags)
	other := testPayment{endToEndID: "tax", trailer: "<Tax><RefNb>Q4</RefNb></Tax>"}
	for _, idFlag := range []string{"", " --id-element EndToEndId"} {
		f.requireOutput(ExitFailure, "pay "+f.writeFile(other.formatPain001())+flags+idFlag, "a payment with another party")
	}
	f.requirePaidAmount(900_00)
}
