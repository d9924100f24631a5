package cli

import (
	"bytes"
	"encoding/csv"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/xuri/excelize/v2"
	"golang.org/x/text/encoding/unicode"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

var paySeedFactor = flag.Uint64("pay-seed-factor", 1,
	"multiplier of the seed counts of the payment file property tests")

// The formats of a paymentProperty.
const (
	formatTable   = "table"
	formatPain    = "pain.001"
	formatPacs    = "pacs.008"
	propertyCount = 4
)

// savedIDsByFormat has, for the format of an unstable ID, those in which spreadsheets of several locales save it.
var savedIDsByFormat = map[string][]string{
	"000%d": {"%d"}, "CHF0%d": {"CHF %d.00", "CHF0%d", "CHF %d"}, "%d.10": {"%d.1", "%d,1"}, "%dE01": {"%d0"},
	"Müller-%d": {"MÃ¼ller-%d", "M?ller-%d", "Mu\u0308ller-%d"}, "Jan-%d": {"01/01/%d", "1. Jan %d", "janv.-%d"},
	"(%d)": {"-%d"},
}

// propertyPayment is one payment. No other has its amount, which identifies it under any ID.
type propertyPayment struct {
	number int
	// idFormat is that of its row's ID. keptReferences are those that each export of its message keeps.
	idFormat, keptReferences string
	ageDays                  int
}

func (p propertyPayment) formatAmount() string { return fmt.Sprintf("%d.25", p.number) }

// paymentProperty pays forms of one file, and checks the ledger and the results after each run.
type paymentProperty struct {
	*reportingFixture
	// reader retries, because the server closes a connection whose request an overloaded host has delayed by 10 s.
	reader        *client.Client
	random        *rand.Rand
	format, flags string
	// exportCount gives each export its own MsgId and new references.
	exportCount int
	// confirmingExports has, by payment number, the first testPayment that was answered with ACSC.
	confirmingExports sync.Map
}

// propertyFile is one export of payments.
type propertyFile struct {
	content  []byte
	payments []propertyPayment
	// exports has the payments of a message.
	exports []testPayment
}

func pickElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func newPaymentProperty(t *testing.T, seed uint64) *paymentProperty {
	f, flags := newPayingFixture(t)
	format := []string{formatTable, formatPain, formatPacs}[seed%3]
	return &paymentProperty{
		reportingFixture: f, reader: f.network.NewClient(client.Config{URLs: []string{f.node.URL}, MaxAttempts: 5}),
		random: rand.New(rand.NewPCG(seed, 0)), format: format, flags: flags,
	}
}

// generatePayments returns the rents of one month. Unless areStable is set, some rows have unstable IDs.
func (p *paymentProperty) generatePayments(firstNumber, ageDays int, areStable bool) (payments []propertyPayment) {
	idFormats := []string{"%d", "inv-%d", "Rent %d", "2027-%d"}
	if !areStable {
		idFormats = append(idFormats, "000%d", "CHF0%d", "%d.10", "%dE01", "Müller-%d", "Jan-%d", "(%d)")
	}
	for number := firstNumber; number < firstNumber+propertyCount; number++ {
		keptReferences := pickElement(p.random, "UETR", "EndToEndId date", "InstrId date", "text date",
			"TxId EndToEndId", "TxId")
		if p.format == formatPain {
			keptReferences = pickElement(p.random, "UETR", "EndToEndId", "InstrId date", "text date")
		}
		payments = append(payments,
			propertyPayment{number, pickElement(p.random, idFormats...), keptReferences, ageDays})
	}
	return payments
}

func (p *paymentProperty) exportFile(payments []propertyPayment, isChanged bool) propertyFile {
	p.exportCount++
	file := propertyFile{payments: slices.Clone(payments)}
	p.random.Shuffle(len(payments),
		func(i, j int) { file.payments[i], file.payments[j] = file.payments[j], file.payments[i] })
	if p.format == formatTable {
		file.content = p.exportTable(file.payments, isChanged)
		return file
	}
	for _, payment := range file.payments {
		file.exports = append(file.exports, p.exportPayment(payment))
	}
	formatMessage := map[string]func(string, ...testPayment) []byte{formatPain: formatPain001,
		formatPacs: formatPacs008}[p.format]
	file.content = p.encodeText(formatMessage(fmt.Sprint("export-", p.exportCount), file.exports...))
	return file
}

// exportPayment renews, omits or respells everything that is not among the keptReferences of payment.
func (p *paymentProperty) exportPayment(payment propertyPayment) testPayment {
	isKept := func(name string) bool { return strings.Contains(payment.keptReferences, name) }
	newNumber := 1000*p.exportCount + payment.number
	export := testPayment{amount: payment.formatAmount() + pickElement(p.random, "", "0"), ageDays: payment.ageDays}
	export.uetrNumber, export.instructionID = newNumber, pickElement(p.random, "", fmt.Sprint("line-", newNumber))
	export.trailer = pickElement(p.random, "", "<RmtInf><Ustrd>Rent</Ustrd></RmtInf>", "<Purp><Cd>RENT</Cd></Purp>")
	if p.format == formatPacs {
		export.transactionID = pickElement(p.random, "", fmt.Sprint("tx-", newNumber))
		export.account = pickElement(p.random, "<Id><IBAN>DE021</IBAN></Id>", "<Id><Othr><Id>de02 1</Id></Othr></Id>")
	}
	switch {
	case isKept("UETR"):
		export.uetrNumber, export.endToEndID = payment.number, pickElement(p.random, "", fmt.Sprint("ref-", newNumber))
	case isKept("EndToEndId") && p.format == formatPain:
		export.endToEndID, export.uetrNumber = fmt.Sprint("RENT-", payment.number), pickElement(p.random, 0, newNumber)
	case isKept("EndToEndId"):
		export.endToEndID, export.uetrNumber = "RENT", pickElement(p.random, newNumber, newNumber+500)
	case isKept("InstrId"):
		export.instructionID, export.uetrNumber = fmt.Sprint(payment.number), pickElement(p.random, 0, newNumber)
	case isKept("text"):
		export.instructionID, export.trailer = "",
			"<RmtInf><Ustrd>"+pickElement(p.random, "März", "Ma\u0308rz")+"</Ustrd></RmtInf>"
	}
	if isKept("TxId") {
		export.transactionID, export.uetrNumber = fmt.Sprint("tx-", payment.number), pickElement(p.random, 0, newNumber)
	}
	if !isKept("date") {
		export.ageDays += p.random.IntN(3)
	}
	return export
}

func (p *paymentProperty) exportTable(payments []propertyPayment, isChanged bool) []byte {
	rows, order := [][]string{{"id", "to", "amount"}}, p.random.Perm(3)
	decimalSeparator := pickElement(p.random, ".", ",")
	for _, payment := range payments {
		idFormat := payment.idFormat
		if saved := savedIDsByFormat[idFormat]; saved != nil && isChanged {
			idFormat = pickElement(p.random, saved...)
		}
		amount := strings.Replace(payment.formatAmount(), ".", decimalSeparator, 1)
		rows = append(rows, []string{fmt.Sprintf(idFormat, payment.number), "member-1", amount})
	}
	for index, row := range rows {
		rows[index] = []string{row[order[0]], row[order[1]], row[order[2]]}
	}
	if p.random.IntN(3) == 0 {
		return formatWorkbook(rows)
	}
	var text bytes.Buffer
	writer := csv.NewWriter(&text)
	writer.Comma, writer.UseCRLF = pickElement(p.random, ',', ';', '\t'), p.random.IntN(2) == 0
	testnet.Must(0, writer.WriteAll(rows))
	return p.encodeText(text.Bytes())
}

// formatWorkbook stores each integer as a number.
func formatWorkbook(rows [][]string) []byte {
	workbook := excelize.NewFile()
	for index, row := range rows {
		var cells []any
		for _, text := range row {
			if number, err := strconv.Atoi(text); err == nil && strconv.Itoa(number) == text {
				cells = append(cells, number)
			} else {
				cells = append(cells, text)
			}
		}
		testnet.Must(0, workbook.SetSheetRow("Sheet1", fmt.Sprint("A", index+1), &cells))
	}
	return testnet.Must(workbook.WriteToBuffer()).Bytes()
}

func (p *paymentProperty) encodeText(text []byte) []byte {
	encoding := pickElement(p.random, unicode.UTF8, unicode.UTF8BOM,
		unicode.UTF16(unicode.LittleEndian, unicode.UseBOM))
	return testnet.Must(encoding.NewEncoder().Bytes(text))
}

// countPayments returns the number of transfers of each amount.
func (p *paymentProperty) countPayments() map[string]int {
	counts := map[string]int{}
	for _, entry := range testnet.Must(p.reader.ListEntries(p.Context(), client.EntryQuery{Member: "member-0"})).Entries {
		counts[entry.Amount]++
	}
	return counts
}

// payFile runs file, checks the properties, and returns the run's error. It is safe for concurrent use.
func (p *paymentProperty) payFile(file propertyFile) error {
	path := p.writeFile(file.content)
	err := p.runPay(path + p.flags + " --results " + path + ".results")
	results, _ := os.ReadFile(path + ".results")
	statuses, counts := parseStatuses(results), p.countPayments()
	if rows, _ := csv.NewReader(bytes.NewReader(results)).ReadAll(); p.format == formatTable && len(rows) > 0 {
		for _, row := range rows[1:] {
			statuses = append(statuses, row[slices.Index(rows[0], "status")])
		}
	}
	for amount, count := range counts {
		if count > 1 || !strings.HasSuffix(amount, ".25") {
			p.Errorf("%s is paid %d times after %q", amount, count, file.content)
		}
	}
	for index, payment := range file.payments {
		isConfirmed := index < len(statuses) &&
			(statuses[index] == "ACSC" || statuses[index] == string(types.StatusSettled))
		if (isConfirmed && counts[payment.formatAmount()] == 0) || (err == nil && !isConfirmed) {
			p.Errorf("payment %d has the statuses %q and %d transfers, and the error is %v", index, statuses,
				counts[payment.formatAmount()], err)
		}
		if isConfirmed && p.format != formatTable {
			// Only a resend is confirmed again. It may have other references for its own leg, and another form of its amount.
			export := file.exports[index]
			export.instructionID, export.transactionID, export.amount = "", "", ""
			if other, _ := p.confirmingExports.LoadOrStore(payment.number, export); other != export {
				p.Errorf("the exports %+v and %+v are both confirmed for payment %d", other, export, payment.number)
			}
		}
	}
	return err
}

// payConcurrently runs first, and changed exports of its payments and of each alone, since one row can refuse a table.
func (p *paymentProperty) payConcurrently(first propertyFile) {
	files := []propertyFile{first, p.exportFile(first.payments, true), p.exportFile(first.payments, true)}
	for index := range first.payments {
		files = append(files, p.exportFile(first.payments[index:index+1], true))
	}
	var group sync.WaitGroup
	for _, file := range files {
		group.Go(func() { _ = p.payFile(file) }) // A repeat may fail.
	}
	group.Wait()
}

func TestChangedFilesPayEachPaymentOnce(t *testing.T) {
	const seedCount, firstNumber, monthDays = 24, 101, 31
	for seed := range seedCount * *paySeedFactor {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			p := newPaymentProperty(t, seed)
			stages := []func(){func() {}, p.outlastIDWindow, func() { p.hideReceipts(false) },
				func() { p.hideReceipts(true) }}
			var earlierFiles []propertyFile
			for month, startStage := range stages {
				startStage()
				for _, file := range earlierFiles {
					p.payConcurrently(file)
				}
				ageDays := (len(stages) - month) * monthDays
				contested := p.exportFile(p.generatePayments(firstNumber+20*month, ageDays, false), false)
				p.payConcurrently(contested)
				for _, payment := range contested.payments {
					if savedIDsByFormat[payment.idFormat] == nil || p.format != formatTable {
						if count := p.countPayments()[payment.formatAmount()]; count != 1 {
							t.Errorf("%+v is paid %d times, expected once", payment, count)
						}
					}
				}
				rents := p.exportFile(p.generatePayments(firstNumber+20*month+10, ageDays, true), false)
				if err := p.payFile(rents); err != nil {
					t.Errorf("the rents of month %d: %v", month, err)
				}
				earlierFiles = []propertyFile{contested, rents}
			}
		})
	}
}

func TestFileTruncatedAtAnyBytePaysOnlyItsRows(t *testing.T) {
	const seedCount, testedSuffixBytes = 12, 128
	for seed := range seedCount * *paySeedFactor {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			p := newPaymentProperty(t, seed)
			whole := p.exportFile(p.generatePayments(101, 1, true)[:2], false)
			// A workbook is read from its end, and a message to its end, so a shorter prefix fails as one of these
			// does.
			for length := max(0, len(whole.content)-testedSuffixBytes); length < len(whole.content); length++ {
				_ = p.payFile(propertyFile{content: whole.content[:length]}) // Most prefixes are refused.
			}
			if err := p.payFile(whole); err != nil {
				t.Errorf("the whole file: %v", err)
			}
		})
	}
}
