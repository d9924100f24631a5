package main

import (
	"encoding/xml"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/testing/prerequisite"
)

func TestAmbiguousPaymentFilesSendNothing(t *testing.T) {
	c := startCluster(t, 1)
	for text, cause := range map[string]string{
		"id,to,amount,memo\nu-1,member1/4,1,250.00\n":               "ambiguous",
		"id,to,amount,currency\nu-2,member1/4,1,JPY\n":              "the network settles in EUR",
		"id,to,amount,execution date\nu-3,member1/4,1,2099-01-01\n": "--ignore-column",
		"id,to,amount,status\nu-4,member1/4,1,cancelled\n":          "--ignore-column",
		"id,to,account,amount\nu-5,member1,4,1\n":                   "--ignore-column",
		"id,to,amount\nu-6,member1/4,0000056789\n":                  "--amount-unit",
		"id,to,amount\n2027.10,member1/4,1\n":                       "a prefix",
		"id,to,amount\n" + strings.Repeat(",", 20<<20):              "exceeds the limit",
	} {
		c.writeFile("rows.csv", text)
		c.requireSubstrings(c.runMarrow(1, "pay rows.csv"+payerKey).stderr, "row 2", cause)
	}
	c.writeFile("rows.csv", "id,to,amount,status,memo\nu-7,member1/4,0000056789,approved,Gr\xfc\xdfe\n")
	c.runMarrow(0, "pay rows.csv --ignore-column Status --amount-unit minor --encoding windows-1252 --control-total 567.89"+payerKey)
	c.requireSubstrings(c.readFile("rows.results.csv"), "567.89,Grüße,settled")
	c.requireFields(c.runJSON(0, "balance member1/4"), jsonObject{"balance": "100000567.89"})
}

func TestPayFinishesUnderLoweredBlockLimits(t *testing.T) {
	c := startCluster(t, 1)
	c.runMarrow(0, "proposal create set-parameter --name max_block_transfers --value 600"+payerKey)
	c.runMarrow(0, "proposal create set-parameter --name max_block_bytes --value 65536"+payerKey)
	rows := []byte("id,to,amount,memo\n")
	for index := range 2000 {
		rows = fmt.Appendf(rows, "row-%d,member1,0.01,%s\n", index, strings.Repeat("m", index/1000*140))
	}
	c.writeFile("rows.csv", string(rows))
	c.requireFields(c.runJSON(0, "pay rows.csv"+payerKey), jsonObject{"settled_count": 2000})
}

// findISOVectors returns the directory of the public schemas and samples, or skips the test.
func findISOVectors(t *testing.T) string {
	directory := os.Getenv("MARROW_VECTORS_DIR")
	if directory == "" {
		prerequisite.Skipf(t, "MARROW_VECTORS_DIR is not set")
	}
	return filepath.Join(directory, "iso20022")
}

// requireValidMessage checks the file against the public schema of messageName.
func (w *workspace) requireValidMessage(name, messageName string) {
	w.Helper()
	w.runProgram(0, "xmllint", "--noout", "--nonet", "--schema", filepath.Join(findISOVectors(w.T), "xsd", messageName+".xsd"), name)
}

// listElementTexts returns the text of each element whose name matches namePattern.
func (w *workspace) listElementTexts(document, namePattern string) (texts []string) {
	for _, match := range regexp.MustCompile(`<(?:\w+:)?(?:`+namePattern+`)(?: [^>]*)?>([^<]*)</`).FindAllStringSubmatch(document, -1) {
		var text string
		w.requireNoError(xml.Unmarshal([]byte("<a>"+match[1]+"</a>"), &text))
		texts = append(texts, text)
	}
	return texts
}

func TestPublicSamplesPayOnceOrNameTheirCause(t *testing.T) {
	const pain03, pain10, pacs10 = "pain.002.001.03", "pain.002.001.10", "pacs.002.001.10"
	directory := findISOVectors(t)
	for name, test := range map[string]struct{ currency, reportName, amounts, cause string }{
		"pain.001-pain001-v03":                 {"EUR", pain03, "[150.00 300.00 250.00 200.00]", ""},
		"pain.001-pain001-v09":                 {"EUR", pain10, "[150.00 300.00 250.00 175.00 225.00]", ""},
		"pain.001-cross-river-ach":             {"USD", pain03, "[0.01]", ""},
		"pain.001-lithuanian-usd":              {"USD", pain03, "[111.11]", ""},
		"pacs.008-mbanq-fedwire":               {"USD", pacs10, "[743.22]", ""},
		"pacs.008-mojaloop":                    {"RWF", pacs10, "[20200.00]", ""},
		"pain.001-goldman-ach":                 {"USD", pain03, "[]", `CtrlSum "510.24", but its amounts add up to 123.00`},
		"pain.001-iso20022js-multiple-batches": {"EUR", pain03, "[]", `NbOfTxs "1", but contains 2 payments`},
		"pain.001-swiss-specimen":              {"CHF", pain03, "[]", "EqvtAmt is not supported"},
		"pacs.008-prowide-v07":                 {"USD", "", "[]", `CtrlSum "10000", but its amounts add up to 5000`},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			data, err := os.ReadFile(filepath.Join(directory, "samples", name+".xml"))
			c.requireNoError(err)
			directory := "identifier,account,bank\n"
			for _, iban := range c.listElementTexts(string(data), "IBAN") {
				directory += iban + ",member0/1,\n"
			}
			for prefix, element := range map[string]string{"": "BIC|BICFI", "USABA:": "MmbId"} {
				for _, bank := range c.listElementTexts(string(data), element) {
					directory += "*,member0/1," + prefix + bank + "\n"
				}
			}
			c.writeFile("directory.csv", directory)
			const pay = "pay sample.xml --directory directory.csv" + payerKey
			// These elements mark a message as a test, or as one for another clearing system.
			for _, element := range []string{"BizSvc", "ClrSys"} {
				pattern := regexp.MustCompile(`<(\w+:)?` + element + `>(TEST|<\w+:Cd>FDW</\w+:Cd>)</[\w:]+>`)
				if c.writeFile("sample.xml", string(data)); pattern.Match(data) {
					c.requireSubstrings(c.runMarrow(1, pay).stderr, element)
					data = pattern.ReplaceAll(data, nil)
				}
			}
			if c.writeFile("sample.xml", string(data)); test.currency != "EUR" {
				c.runMarrow(1, pay)
				c.writeFile("sample.xml", strings.ReplaceAll(string(data), test.currency, "EUR"))
			}
			for range 2 {
				c.requireSubstrings(c.runMarrow(min(len(test.cause), 1), pay).stderr, test.cause)
			}
			var amounts []any
			for _, entry := range c.runJSON(0, "statement member0/1")["entries"].([]any) {
				amounts = append(amounts, entry.(jsonObject)["amount"])
			}
			c.requireEqual("the paid amounts", amounts, test.amounts)
			if test.reportName != "" {
				c.requireValidMessage("sample.results.xml", test.reportName)
			}
		})
	}
}

// formatPain001 converts rows of the form "ID,ACCOUNT,AMOUNT,MEMO" to a message.
func formatPain001(rows ...string) string {
	var payments strings.Builder
	for _, row := range rows {
		cells := strings.Split(row, ",")
		fmt.Fprintf(&payments, `<CdtTrfTxInf><PmtId><EndToEndId>%s</EndToEndId></PmtId><Amt><InstdAmt Ccy="EUR">%s</InstdAmt></Amt>
			<CdtrAcct><Id><Othr><Id>%s</Id></Othr></Id></CdtrAcct><RmtInf><Ustrd>%s</Ustrd></RmtInf></CdtTrfTxInf>`, cells[0], cells[2], cells[1], cells[3])
	}
	return fmt.Sprintf(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>
		<GrpHdr><MsgId>payroll</MsgId><CreDtTm>2020-01-01T00:00:00Z</CreDtTm><NbOfTxs>%d</NbOfTxs><InitgPty/></GrpHdr>
		<PmtInf><PmtInfId>1</PmtInfId><PmtMtd>TRF</PmtMtd><ReqdExctnDt><Dt>2020-01-01</Dt></ReqdExctnDt>
		<Dbtr/><DbtrAcct><Id><Othr><Id>member0/0</Id></Othr></Id></DbtrAcct><DbtrAgt><FinInstnId/></DbtrAgt>
		%s</PmtInf></CstmrCdtTrfInitn></Document>`, len(rows), &payments)
}

func TestStatusReportNeverRejectsAPaidPayment(t *testing.T) {
	c := startCluster(t, 1)
	listStatuses := func() []string { return c.listElementTexts(c.readFile("rows.results.xml"), "GrpSts|TxSts|Cd") }
	c.writeFile("rows.xml", formatPain001("a,member1/1,5,rent", "b,nobody/1,1,rent"))
	c.runMarrow(1, "pay rows.xml"+payerKey)
	c.requireEqual("the statuses of a message with an unknown account", listStatuses(), "[PDNG NARR]")
	c.requireValidMessage("rows.results.xml", "pain.002.001.10")
	c.writeFile("rows.xml", formatPain001("a,member1/1,5,rent", "b,member1/1,1.001,rent"))
	c.runMarrow(1, "pay rows.xml"+payerKey)
	c.requireEqual("the statuses of an invalid message", listStatuses(), "[RJCT NARR]")
	c.writeFile("rows.xml", formatPain001("a,member1/1,5,rent", "b,member1/1,900000000,rent"))
	c.runMarrow(2, "pay rows.xml --results rows.xml"+payerKey)
	c.runMarrow(1, "pay rows.xml"+payerKey)
	c.requireEqual("the statuses", listStatuses(), "[PART ACSC RJCT AM04]")
	c.requireSubstrings(c.runMarrow(1, "pay rows.xml --control-total 1"+payerKey).stderr, `no rejection was written`, `"a" is settled`)
	c.requireEqual("the statuses after a refused repeat", listStatuses(), "[PART ACSC RJCT AM04]")
	c.requireValidMessage("rows.results.xml", "pain.002.001.10")
}

func TestPayrollInThreeFormatsPaysEachRowOnce(t *testing.T) {
	if _, err := exec.LookPath("soffice"); err != nil {
		prerequisite.Skipf(t, "LibreOffice is not installed")
	}
	c := startCluster(t, 1)
	rows := []string{"2027-01-ann,member1/1,1250.10,Grüße", "1001,member1/1,0.07,4711", "2027-01-eve,member1/1,19999.99,January"}
	c.writeFile("first.csv", "id,to,amount,memo\n"+rows[0]+"\n")
	c.writeFile("payroll.csv", "id,to,amount,memo\n"+strings.Join(rows, "\n")+"\n")
	c.writeFile("payroll.xml", formatPain001(rows...))
	c.runProgram(0, "soffice", "-env:UserInstallation=file://"+c.resolvePath("profile"),
		"--headless", "--infilter=CSV:44,34,76", "--convert-to", "xlsx", "payroll.csv")
	c.runMarrow(0, "pay first.csv"+payerKey)
	c.requireFields(c.runJSON(0, "pay payroll.xlsx"+payerKey), jsonObject{"settled_count": 3, "repeated_count": 1})
	c.requireFields(c.runJSON(0, "pay payroll.csv"+payerKey), jsonObject{"settled_count": 3, "repeated_count": 3})
	c.requireFields(c.runJSON(1, "pay payroll.xml"+payerKey), jsonObject{"settled_count": 0, "conflict_count": 3})
	c.requireFields(c.runJSON(0, "balance member1/1"), jsonObject{"balance": "100021250.16"})
}
