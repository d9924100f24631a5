package cli

import (
	"bytes"
	"encoding/csv"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/xuri/excelize/v2"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/unicode/norm"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

var paySeedFactor = flag.Uint64("pay-seed-factor", 1, "multiplier of the seed counts of the payment file property tests")

// propertyRow is one payment. No other has its amount, which identifies it under any ID.
type propertyRow struct {
	id, memo string
	to       types.Account
	amount   uint64
}

// paymentProperty pays forms of one file, and checks the ledger and the results after each run.
type paymentProperty struct {
	*reportingFixture
	random *rand.Rand
	flags  string
	rows   []propertyRow
	// exportCount gives each pacs.008 export new UETRs.
	exportCount int
	// paidIDs are those that the latest countPayments has read.
	paidIDs []string
}

func pickElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func newPaymentProperty(t *testing.T, seed uint64, rowCount int) *paymentProperty {
	f, ownerFlags, paymentKeyFlags := newTwoKeyFixture(t)
	p := &paymentProperty{reportingFixture: f, random: rand.New(rand.NewPCG(seed, 0))}
	p.flags = pickElement(p.random, ownerFlags, paymentKeyFlags) + " --text-ids"
	for number := 1; number <= rowCount; number++ {
		idFormat := pickElement(p.random, "inv-%d", "10%d", "0020%d", "30%d.000", "2027-0%d", "2027-02-0%d", "Müller-Jörg-%d", "Łukasz-%d", "Счет-%d")
		p.rows = append(p.rows, propertyRow{
			id: fmt.Sprintf(idFormat, number), memo: pickElement(p.random, "", "Rent", "Grüße, Ann"),
			to: testnet.NewAccount(1, p.random.Uint32N(4)), amount: uint64(number)*1000_00 + p.random.Uint64N(1000_00),
		})
	}
	return p
}

// rewriteID returns id as a program may save it. variant selects the program's locale or encoding.
func rewriteID(id, program string, variant int) string {
	legacy := []encoding.Encoding{charmap.Windows1250, charmap.Windows1251, charmap.Macintosh, unicode.UTF8}[variant]
	switch program {
	case "spreadsheet":
		if number, err := strconv.ParseFloat(id, 64); err == nil {
			return strconv.FormatFloat(number, 'f', -1, 64)
		}
		for _, layout := range []string{"2006-01", time.DateOnly} {
			if date, err := time.Parse(layout, id); err == nil && variant == 0 && layout == "2006-01" {
				return date.Format("Jan-06")
			} else if err == nil {
				return date.Format([]string{"1/2/2006", "02.01.2006", "02/01/06", "2-Jan-06"}[variant])
			}
		}
	case "wrong decoder":
		if encoded, err := legacy.NewEncoder().String(id); err == nil {
			return testnet.Must(charmap.Windows1252.NewDecoder().String(encoded))
		}
	case "lossy encoder":
		return strings.Map(func(character rune) rune {
			if _, isEncodable := charmap.Windows1252.EncodeRune(character); !isEncodable {
				return '?'
			}
			return character
		}, id)
	case "normalizer":
		return strings.Replace(id, "ö", norm.NFD.String("ö"), 1)
	}
	return id
}

func (p *paymentProperty) rewriteRows() []propertyRow {
	rows := slices.Clone(p.rows)
	program, variant := pickElement(p.random, "none", "spreadsheet", "wrong decoder", "lossy encoder", "normalizer"), p.random.IntN(4)
	for index := range rows {
		rows[index].id = rewriteID(rows[index].id, program, variant)
	}
	return rows
}

func (p *paymentProperty) formatCSV(rows []propertyRow) (file []byte, flags string) {
	var text bytes.Buffer
	writer, order := csv.NewWriter(&text), p.random.Perm(4)
	writer.Comma, writer.UseCRLF = pickElement(p.random, ',', ';', '\t'), p.random.IntN(2) == 0
	writeCells := func(cells ...string) {
		testnet.Must(0, writer.Write([]string{cells[order[0]], cells[order[1]], cells[order[2]], cells[order[3]]}))
	}
	writeCells("id", "to", "amount", "memo")
	for _, row := range rows {
		writeCells(row.id, row.to.String(), types.FormatAmount(row.amount, 2), row.memo)
	}
	writer.Flush()
	name := pickElement(p.random, "utf-8", "windows-1252", "windows-1250")
	if encoded, err := testnet.Must(htmlindex.Get(name)).NewEncoder().Bytes(text.Bytes()); err == nil && name != "utf-8" {
		return encoded, " --encoding " + pickElement(p.random, name, "windows-1252")
	}
	return p.encodeUnicode(text.Bytes()), ""
}

func (p *paymentProperty) encodeUnicode(text []byte) []byte {
	return testnet.Must(pickElement(p.random, unicode.UTF8, unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)).NewEncoder().Bytes(text))
}

func formatWorkbook(rows []propertyRow) []byte {
	workbook := excelize.NewFile()
	testnet.Must(0, workbook.SetSheetRow("Sheet1", "A1", &[]any{"id", "to", "amount", "memo"}))
	for index, row := range rows {
		testnet.Must(0, workbook.SetSheetRow("Sheet1", fmt.Sprint("A", index+2), &[]any{row.id, row.to.String(), float64(row.amount) / 100, row.memo}))
	}
	return testnet.Must(workbook.WriteToBuffer()).Bytes()
}

var paymentElementPattern = regexp.MustCompile(`(?s)<CdtTrfTxInf>.*</CdtTrfTxInf>`)

// replacePayments returns message with payments instead of its one payment.
func replacePayments(message, payments []byte, paymentCount int) []byte {
	return bytes.Replace(paymentElementPattern.ReplaceAllLiteral(message, payments), []byte("Txs>1<"), fmt.Appendf(nil, "Txs>%d<", paymentCount), 1)
}

func (p *paymentProperty) formatMessage(rows []propertyRow, isInterbank bool) []byte {
	var message, payments []byte
	p.exportCount++
	for index, row := range rows {
		payment := testPayment{
			endToEndID: row.id, account: "<Id><Othr><Id>" + row.to.String() + "</Id></Othr></Id>", trailer: "<RmtInf><Ustrd>" + row.memo + "</Ustrd></RmtInf>",
		}
		if message = payment.formatPain001(); isInterbank {
			payment.transactionID, payment.uetrNumber, payment.ageDays = fmt.Sprint("tx-", index), 100*p.exportCount+index, p.exportCount%3
			message = payment.formatPacs008()
		}
		payments = append(payments, bytes.Replace(paymentElementPattern.Find(message), []byte("900.00"), []byte(types.FormatAmount(row.amount, 2)), 1)...)
	}
	message = replacePayments(message, payments, len(rows))
	message = append([]byte(`<?xml version="1.0" encoding="`+pickElement(p.random, "UTF-8", "ISO-8859-1")+`"?>`), message...)
	return p.encodeUnicode(message)
}

func (p *paymentProperty) formatAnyFile(rows []propertyRow) (file []byte, flags string) {
	switch format := pickElement(p.random, "CSV", "CSV", "workbook", "pain.001", "pacs.008"); format {
	case "CSV":
		return p.formatCSV(rows)
	case "workbook":
		return formatWorkbook(rows), ""
	default:
		return p.formatMessage(rows, format == "pacs.008"), ""
	}
}

// countPayments returns how often each row was paid, and fails the test if a transfer is that of no row.
func (p *paymentProperty) countPayments() []int {
	counts := make([]int, len(p.rows))
	p.paidIDs = nil
	for _, entry := range testnet.Must(p.node.Client.ListEntries(p.Context(), client.EntryQuery{Member: "member-0"})).Entries {
		index := slices.IndexFunc(p.rows, func(row propertyRow) bool {
			return row.to == entry.To && types.FormatAmount(row.amount, 2) == entry.Amount
		})
		if index < 0 {
			p.Fatalf("ID %q has paid %s to %v, which no row has", entry.ID, entry.Amount, entry.To)
		}
		counts[index]++
		p.paidIDs = append(p.paidIDs, entry.ID)
	}
	return counts
}

// runPay returns the error of "marrow pay" with arguments.
func (f *reportingFixture) runPay(arguments string) error {
	return runOffline(f.T, func(a *app) *cobra.Command {
		command := a.newPayCommand()
		a.addCommonFlags(command.Flags())
		return command
	}, arguments+" --node "+f.node.URL+" --genesis "+f.writeGenesisFile())
}

// payFile runs file, which has the first rowCount rows or, if it is truncated, fewer. It returns whether the run succeeded.
func (p *paymentProperty) payFile(file []byte, flags string, rowCount int, isTruncated bool) bool {
	path, countsBefore := p.writeFile(file), p.countPayments()
	err := p.runPay(path + p.flags + flags + " --results " + path + ".results")
	results, _ := os.ReadFile(path + ".results")
	confirmedCount, counts := bytes.Count(results, []byte(",settled,"))+bytes.Count(results, []byte("<TxSts>ACSC")), p.countPayments()
	switch {
	case slices.Max(counts) > 1:
		p.Fatalf("the rows were paid %v times, under the IDs %q", counts, p.paidIDs)
	case slices.Contains(counts[:confirmedCount], 0), err == nil && !isTruncated && confirmedCount != rowCount:
		p.Fatalf("%d rows are confirmed, and the rows were paid %v times after%s %q", confirmedCount, counts, flags, file)
	case err != nil && (getExitCode(err) != ExitFailure || confirmedCount > 0 || !slices.Equal(counts, countsBefore)):
		p.Fatalf("error is %v, expected a refusal that sends nothing, for%s %q", err, flags, file)
	}
	return err == nil
}

func TestChangedFilesPayEachRowOnce(t *testing.T) {
	const seedCount, runCount = 60, 8
	for seed := range seedCount * *paySeedFactor {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			p := newPaymentProperty(t, seed, 3)
			paidCount := 0
			for range runCount {
				// One refused row refuses a file, so short files test each row on its own.
				rows := p.rewriteRows()[:1+p.random.IntN(len(p.rows))]
				if file, flags := p.formatAnyFile(rows); p.payFile(file, flags, len(rows), false) {
					paidCount = max(paidCount, len(rows))
				}
			}
			// The rows that no run has paid are still payable as a clean file.
			for _, row := range p.rows[paidCount:] {
				p.runCommand(ExitSuccess, "pay "+p.writeFile(formatWorkbook([]propertyRow{row}))+p.flags)
			}
			if counts := p.countPayments(); slices.Min(counts) != 1 || slices.Max(counts) != 1 {
				t.Errorf("the rows were paid %v times, expected once each", counts)
			}
		})
	}
}

func TestChangedFilesPayNoPrunedRowAgain(t *testing.T) {
	const seedCount, runCount = 30, 6
	for seed := range seedCount * *paySeedFactor {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			p := newPaymentProperty(t, seed, 1)
			p.pruneEntries(p.network.Now())
			if !p.payFile(formatWorkbook(p.rows), "", 1, false) {
				t.Fatalf("the new ID %q is refused", p.rows[0].id)
			}
			for range runCount {
				file, flags := p.formatAnyFile(p.rewriteRows())
				p.payFile(file, flags, 1, false)
			}
		})
	}
}

func TestFileTruncatedAtAnyBytePaysOnlyItsRows(t *testing.T) {
	for seed := range 8 * *paySeedFactor {
		for _, isPaidFirst := range []bool{false, true} {
			t.Run(fmt.Sprint("seed ", seed, ", paid first ", isPaidFirst), func(t *testing.T) {
				p := newPaymentProperty(t, seed, 2)
				file, flags := p.formatCSV(p.rows)
				minLength := 0
				switch seed % 8 {
				case 0:
					file, flags = testPayment{endToEndID: "rent"}.formatPain001(), ""
					p.rows = []propertyRow{{to: testnet.NewAccount(1, 0), amount: 900_00}}
				case 6:
					p.rows = p.rows[:1]
					file, flags = p.formatMessage(p.rows, true), ""
				case 7:
					// A workbook is read from its end, so every shorter prefix fails as one of these does.
					const testedSuffixBytes = 128
					file, flags = formatWorkbook(p.rows), ""
					minLength = len(file) - testedSuffixBytes
				}
				if isPaidFirst {
					// An encoding can make the file itself unpayable.
					if !p.payFile(file, flags, len(p.rows), false) && !p.payFile(formatWorkbook(p.rows), "", len(p.rows), false) {
						t.Fatal("the whole file is refused")
					}
				}
				for length := minLength; length <= len(file); length++ {
					p.payFile(file[:length], flags, len(p.rows), length < len(file))
				}
			})
		}
	}
}

func TestRowThatLibreOfficeHasSavedIsNotPaidAgain(t *testing.T) {
	if _, err := exec.LookPath("soffice"); err != nil {
		t.Skip("LibreOffice is not installed")
	}
	ids := strings.Split("000123|2027.10|27E01|1,001|$5|7%|(42)|2027-01-31|1/2/27|Jan-27|10:30|2027-02-03T04:05:06|true|12345678901234567890|Müller", "|")
	p, directory := newPaymentProperty(t, 0, 0), t.TempDir()
	text := "id,to,amount,memo\n"
	for index, id := range ids {
		p.rows = append(p.rows, propertyRow{id: id, to: testnet.NewAccount(1, 0), amount: uint64(index+1) * 1_00})
		text += fmt.Sprintf("%q,member-1/0,%d.00,Rent\n", id, index+1)
	}
	if !p.payFile([]byte(text), "", len(ids), false) {
		t.Fatal("the original file is refused")
	}
	inputPath, outputDirectory := filepath.Join(directory, "rows.csv"), filepath.Join(directory, "saved")
	testnet.Must(0, os.WriteFile(inputPath, []byte(text), 0o600))
	// The filters read windows-1252, convert dates and amounts, and write UTF-8.
	testnet.Must(exec.CommandContext(t.Context(), "soffice", "-env:UserInstallation=file://"+filepath.Join(directory, "profile"), "--headless",
		"--infilter=CSV:44,34,1,1,,1033,false,true", "--convert-to", "csv:Text - txt - csv (StarCalc):44,34,76", "--outdir", outputDirectory, inputPath).Output())
	lines := slices.Collect(strings.Lines(string(testnet.Must(os.ReadFile(filepath.Join(outputDirectory, "rows.csv"))))))
	refusedCount := 0
	for _, line := range lines[1:] {
		if !p.payFile([]byte(lines[0]+line), "", 1, false) {
			refusedCount++
		}
	}
	if refusedCount < len(ids)/2 {
		t.Errorf("%d rows are refused, expected LibreOffice to rewrite most IDs: %q", refusedCount, lines)
	}
}
