package table

import (
	"bytes"
	"fmt"
	"html"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/internal/testing/prerequisite"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestStaleValueOfAFormulaIsRefused(t *testing.T) {
	const firstAmountPattern, sheetEnd = `<c r="C4".*?</c>`, "</row></sheetData>"
	for expected, pairs := range map[string][]string{
		`cell C6 of the sheet "Sheet1": its formula yields "3", but has the stale value "8000"`: {
			amountCellPattern, `<c r="C6"><f>ROUND(C4/400,0)</f><v>8000</v></c>`,
		},
		`cell E1 of the sheet "Sheet1": its formula yields "4"`: {
			amountCellPattern, `<c r="C6"><f>SUM(E1:F1)</f><v>3</v></c>`, titleCellPattern, `<c r="E1"><f>2*2</f><v>3</v></c>`,
		},
		`cell C6 of the sheet "Sheet1": its formula yields "1250.5"`: {
			firstAmountPattern, `<c r="C4"><f t="shared" si="0" ref="C4:C6">C2+$E$1</f><v>1250.5</v></c>`,
			amountCellPattern, `<c r="C6"><f t="shared" si="0"/><v>3</v></c>`, titleCellPattern, `<c r="E1"><v>1250.5</v></c>`,
			`C2\+\$E\$1`, `MAX(C2,$E$1)`,
		},
		`cell A7 of the sheet "Sheet1": its formula yields "b-2", but has the stale value ""`: {
			sheetEnd, `</row><row r="7"><c r="A7" t="str"><f>IF(A6="","",A6&amp;"-2")</f><v></v></c>` + sheetEnd,
		},
		`its formula yields "202700000000002"`: {
			amountCellPattern, `<c r="C6"><f>MIN(E1,3)</f><v>3</v></c>`, titleCellPattern, `<c r="E1"><f>202700000000000+2</f><v>202700000000001</v></c>`,
		},
		`it has the function "REPT"`:  {amountCellPattern, `<c r="C6"><f>LEN(REPT("a",3))</f><v>3</v></c>`},
		`its formula yields "4", but`: {amountCellPattern, `<c r="C6"><f>IF(E6="",4,3)</f><v>3</v></c>`},
		`its formula yields "8", but`: {
			amountCellPattern, `<c r="C6"><f>SUMPRODUCT(E1:F1*E1:F1)</f><v>4</v></c>`, titleCellPattern, `<c r="E1"><v>2</v></c><c><v>2</v></c>`,
		},
		`it has the function "SEARCH"`: {amountCellPattern, `<c r="C6"><f>IFERROR(SEARCH("a","a"),3)</f><v>3</v></c>`},
		`range that may not be sorted`: {
			amountCellPattern, `<c r="C6"><f>MATCH(9,E1:G1)</f><v>3</v></c>`, titleCellPattern, `<c r="E1"><v>2</v></c><c><v>10</v></c><c><v>1</v></c>`,
		},
		"cell reads per formula":        {amountCellPattern, `<c r="C6"><f>SUM(E9:XFC1048575)</f><v>3</v></c>`},
		`it has the unknown name "fee"`: {amountCellPattern, `<c r="C6"><f>Fee</f><v>3</v></c>`},
		"it fills several cells":        {firstAmountPattern, `<c r="C4"><f t="array" ref="C4:C6">{1250.5;0;4}</f><v>1250.5</v></c>`},
	} {
		_, err := Read(editWorkbookXML(replacePatterns(pairs...)), testOptions)
		requireError(t, err, expected)
	}
}

// LibreOffice has saved these formulas and values for its CEILING and FLOOR.
func TestCeilingAndFloorOfLibreOfficeAreEvaluated(t *testing.T) {
	for formula, expected := range map[string]string{
		"CEILING.MATH(4.37,0.05)": "4.4", "CEILING.MATH(4.37)": "5", "CEILING.MATH(4.37,0.05,1)": "4.4",
		"CEILING.MATH(-4.37,-0.05)": "-4.35", "CEILING.MATH(-4.37,-0.05,1)": "-4.4",
		"FLOOR.MATH(4.37,0.05)": "4.35", "FLOOR.MATH(4.37)": "4", "FLOOR.MATH(-4.37,-0.05)": "-4.4", "FLOOR.MATH(-4.37,-0.05,1)": "-4.35",
	} {
		_, err := Read(editWorkbookXML(replacePatterns(amountCellPattern, `<c r="C6"><f>_xlfn.`+formula+`</f><v>3</v></c>`)), testOptions)
		requireError(t, err, fmt.Sprintf("its formula yields %q", expected))
	}
}

func TestDecimalTieIsRoundedAsByASpreadsheet(t *testing.T) {
	for _, condition := range []string{
		"ROUND(1500*0.03*YEARFRAC(46388,46395,2),2)=0.88", "ROUND(360*YEARFRAC(46395,46388,2),2)=7",
		`TEXT(8667.65*1.5,"0.00")="13001.48"`, `TEXT(8667.65*1.5,"0.00")="13001.47"`,
	} {
		if _, err := Read(editWorkbookXML(replacePatterns(amountCellPattern, `<c r="C6"><f>IF(`+condition+`,3,4)</f><v>3</v></c>`)), testOptions); err != nil {
			t.Errorf("%s: %v", condition, err)
		}
	}
}

// readTextFormula reads a workbook whose amount depends on formula, which has the cached value cachedText. G1 is empty.
func readTextFormula(formula, cachedText string) error {
	cell := `<c r="E1" t="str"><f>` + html.EscapeString(formula) + `</f><v>` + cachedText + `</v></c>`
	_, err := Read(editWorkbookXML(replacePatterns(amountCellPattern, `<c r="C6"><f>3+0*LEN(E1)</f><v>3</v></c>`, titleCellPattern, cell)), testOptions)
	return err
}

func TestTextThatLibreOfficeCalculatesIsAcceptedUnlessStale(t *testing.T) {
	for formula, texts := range map[string]struct{ current, stale string }{
		`"x"&(4000.66-4000)`:               {"x0.659999999999855", "x0.669999999999855"},
		`CONCATENATE("x",-4264.49/51,"y")`: {"x-83.6174509803922y", "x83.6174509803922y"},
		`"x"&9368.1*1000000000000`:         {"x9.3681E+015", "x9368100000000010"},
		`1/3&7`:                            {"0.3333333333333337", "0.3333333333333338"},
		`"1.000000000001-"&1/4`:            {"1.000000000001-0.25", "1.000000000002-0.25"},
		`"x"&1.1`:                          {"x1.1", "x1.10"},
		`"x"&ROUND(-0.001,2)`:              {"x0", "x-1"},
		`"x"&(2>1)`:                        {"x1", "x0"},
		`UPPER("straße ﬁrma")`:             {"STRAẞE FIRMA", "straße firma"},
		`LOWER("ΟΔΟΣ İzmir")`:              {"οδος İzmir", "οδος"},
		`TEXT("Müller","0.00")`:            {"Müller", "Miller"},
		`TEXT("Ann","0;0;0;\x@")`:          {"xAnn", "Ann"},
		`TEXT("A12","000000")`:             {"A12", "A13"},
		`TEXT(1409.91,"0.00_)")&"x"`:       {"1409.91 x", "1409.92 x"},
		`TEXT(49,"0.##")`:                  {"49", "48"},
		`TEXT(-0.04,"0.0")`:                {"0.0", "-0.1"},
		`TEXT(-1409.91*1.5,"0.00")`:        {"-2114.87", "2114.87"},
		`TEXT(0,"0;-0;""nil""")`:           {"nil", "0"},
		`TEXT(49/800,"0.00 %")`:            {"6.13 %", "6.14 %"},
		`TEXT(30.7/86400,"h:mm:ss")`:       {"0:00:30", "0:00:29"},
		`TEXT(G1,"yyyy-mm-dd")`:            {"1899-12-30", "2027-01-09"},
		`"x"&VALUE(G1)`:                    {"x0", "x1"},
		`IF(100.1-90=10.1,"a","b")`:        {"a", "c"},
		`IF(SUM(0.1,0.2,-0.3)=0,"a","b")`:  {"a", "c"},
		`IF(100.11-90=10.1,"a","b")`:       {"b", "a"},
	} {
		if err := readTextFormula(formula, texts.current); err != nil {
			t.Errorf("%s: %v", formula, err)
		} else if err := readTextFormula(formula, texts.stale); err == nil || !strings.Contains(err.Error(), "stale value") {
			t.Errorf("%s: the error for the cached value %q is %v, expected a stale value", formula, texts.stale, err)
		}
	}
}

func TestUnusualTextThatLibreOfficeCalculatesIsAccepted(t *testing.T) {
	knownissue.ExpectFailure(t, "`pay` calls a few unusual formulas stale.", "has the stale value", func(t *testing.T) {
		for formula, cachedText := range map[string]string{`"x"&TEXT(24,"???0")`: "x  24", `"x"&DAY(G1)`: "x30"} {
			if err := readTextFormula(formula, cachedText); err != nil {
				t.Errorf("%s: %v", formula, err)
			}
		}
	})
}

// ordinaryFormulas have # for the row's number. D has the hours, E the rate and F a grade.
var ordinaryFormulas = []string{
	"D#*E#", "ROUND(D#*E#*1.005,2)", "ROUNDDOWN(D#*E#/3,2)", "ROUNDUP(D#*E#/7,2)", "SUM(D#:E#)", "SUM(D$2:D#)", "+D#*Bonus",
	"IF(D#>5,D#*E#,E#)", `IF(AND(F#="B",D#>=1),D#,D#+1)`, "D#*VLOOKUP(F#,'Pay rates'!$A$1:$B$3,2,FALSE)", "D#*VLOOKUP(F#,'Pay rates'!A:B,2,0)",
	"D#*INDEX('Pay rates'!$B$1:$B$3,MATCH(F#,'Pay rates'!$A$1:$A$3,0))", "D#*VLOOKUP(F#,Rates,2,FALSE)", `D#+IFERROR(VLOOKUP("Z",Rates,2,FALSE),1)`,
	"D#+SUMIF(F:F,F#,D:D)", `D#+SUMIFS(D:D,F:F,"A",E:E,">1")`, "D#+SUMPRODUCT($D$2:$D$9,$E$2:$E$9)", "MAX(D#-1,0)+MIN(E#,1)", "D#*100%+ROW()",
	"INT(D#*E#)+MOD(D#,2)", "Work[[#This Row],[hours]]*Work[[#This Row],[rate]]", "SUM(Work[hours])", "(D#+1)^2-(-E#)", "D#+G#",
	`D#+LEN(TRIM(SUBSTITUTE(F#," ","")))+COUNTIF(F:F,"A")`, "D#+DAY(EOMONTH(DATE(2027,2,1),0))", "ROUND(D#*E#*(1-0.19),2)",
	"INT(E#*100)", "TRUNC(D#*E#,2)", "TRUNC(E#*100)", "ROUNDUP(D#*E#,2)", "CEILING(E#,0.05)", "FLOOR(E#,0.05)", "MROUND(E#,0.05)",
	`LEN("INV-"&(20270000+D#))+RIGHT(20270000+D#,3)`, `IF(G#="",E#,G#)`, `IF(G#<>"",G#,E#)`, "IF(D#,10,20)", "IF(0.1+0.2=0.3,D#,1)",
	"SUMPRODUCT($D$2:$D$9*$E$2:$E$9)", `SUMPRODUCT(($F$2:$F$9="a")*$D$2:$D$9)`, `SUMPRODUCT(--($D$2:$D$9>3),$E$2:$E$9)`,
	"VLOOKUP(E#+11,'Pay rates'!$B$1:$B$9,1)", "LOOKUP(F#,'Pay rates'!$A$1:$A$3,'Pay rates'!$B$1:$B$3)", "HLOOKUP(D#,D#:E#,1,FALSE)",
	"IF((TIME(17,0,0)-TIME(8,30,0))*24>=8.5,D#,1)", "ROUND(-PMT(0.05/12,36,D#*1000),2)", "ROUND(AVERAGE(D#:G#),2)+COUNT(D#:G#)+COUNTA(D#:G#)",
	`_xlfn.IFS(F#="A",1,F#="B",2,TRUE,3)`, `1+COUNTIFS(F:F,"<>A",D:D,"<="&D#)`, `IF(OR(ISBLANK(G#),NOT(ISNUMBER(D#))),FIND("-","ab-"),9)`,
	`VALUE(MID("x"&D#&"y",2,LEN(D#)))+-2^2`, "MONTH(EDATE(DATE(2027,1,31),D#))+YEAR(46400)+WEEKDAY(46400+D#)", "1.5E+2*D#+QUOTIENT(D#,7)+ABS(-E#)",
	"ROUND(Helpers!B#,2)", "ROUND(Helpers!C#+Helpers!D#+Helpers!E#,2)", "MROUND(284.95,0.1)", "1+ROUNDDOWN(Helpers!F#-INT(Helpers!F#),2)",
	"1+ROUNDDOWN(E#-INT(E#),2)", "1+ROUNDUP(E#-INT(E#),2)", "WEEKNUM(Helpers!G#)", "WEEKNUM(Helpers!G#,2)", "WEEKNUM(Helpers!G#,21)",
	"_xlfn.CEILING.MATH(E#,0.05)", "_xlfn.FLOOR.MATH(E#,0.05)", "_xlfn.CEILING.MATH(E#)+_xlfn.FLOOR.MATH(E#)",
	"-_xlfn.CEILING.MATH(-E#,-0.05,1)", "-_xlfn.FLOOR.MATH(-E#,-0.05,1)", "-_xlfn.CEILING.MATH(-E#,0.05)", "-_xlfn.FLOOR.MATH(-E#,-0.05)",
}

// helperFormulas are the unrounded columns of the sheet Helpers. G has the dates around 1 January 2027.
var helperFormulas = []string{
	"(120000+ROW())/1.07", "120000+ROW()-A#", "-PMT(0.05/12,ROW(),50000)", "-FV(0.02/12,ROW(),100)", "-PV(0.02/12,ROW(),100)", "ROW()*1.01", "46380+MOD(ROW(),17)",
}

func buildFormulaWorkbook() *excelize.File {
	const rateSheet, rowsPerFormula = "Pay rates", 8
	workbook := excelize.NewFile()
	testnet.Must(workbook.NewSheet(rateSheet))
	testnet.Must(workbook.NewSheet("Helpers"))
	for index, grade := range []string{"A", "B", "C"} {
		testnet.Must(0, workbook.SetSheetRow(rateSheet, fmt.Sprint("A", index+1), &[]any{grade, 10.25 + float64(index)}))
	}
	testnet.Must(0, workbook.SetDefinedName(&excelize.DefinedName{Name: "Rates", RefersTo: "'Pay rates'!$A$1:$B$3"}))
	testnet.Must(0, workbook.SetDefinedName(&excelize.DefinedName{Name: "Bonus", RefersTo: "'Pay rates'!$B$2"}))
	testnet.Must(0, workbook.SetSheetRow(testSheet, "A1", &[]any{"id", "to", "amount", "hours", "rate", "grade"}))
	rowCount := len(ordinaryFormulas) * rowsPerFormula
	for index := range rowCount {
		row := fmt.Sprint(index + 2)
		testnet.Must(0, workbook.SetSheetRow(testSheet, "D"+row, &[]any{index + 1, float64(435+index*37) / 100, string("ABC"[index%3])}))
		setRow := strings.NewReplacer("#This", "#This", "#", row).Replace
		for columnIndex, formula := range helperFormulas {
			testnet.Must(0, workbook.SetCellFormula("Helpers", string(rune('A'+columnIndex))+row, setRow(formula)))
		}
		testnet.Must(0, workbook.SetCellFormula(testSheet, "A"+row, setRow(`"wage-"&TEXT(DATE(2027,1,9),"yyyy-mm")&"-"&TEXT(ROW(),"000")`)))
		testnet.Must(0, workbook.SetCellFormula(testSheet, "B"+row, setRow(`CONCATENATE("birch/",LEN(F#))`)))
		testnet.Must(0, workbook.SetCellFormula(testSheet, "C"+row, setRow(ordinaryFormulas[index%len(ordinaryFormulas)])))
	}
	testnet.Must(0, workbook.AddTable(testSheet, &excelize.Table{Name: "Work", Range: fmt.Sprint("A1:F", rowCount+1)}))
	return workbook
}

func TestFormulasThatLibreOfficeCalculatesArePaidUntilALibraryChangesAnInput(t *testing.T) {
	if _, err := exec.LookPath("soffice"); err != nil {
		prerequisite.Skipf(t, "LibreOffice is not installed")
	}
	const excelJSEngineID = 171027
	directory := t.TempDir()
	inputPath, outputDirectory := filepath.Join(directory, "payroll.xlsx"), filepath.Join(directory, "calculated")
	testnet.Must(0, buildFormulaWorkbook().SaveAs(inputPath))
	testnet.Must(exec.CommandContext(t.Context(), "soffice", "-env:UserInstallation=file://"+filepath.Join(directory, "profile"),
		"--headless", "--convert-to", "xlsx", "--outdir", outputDirectory, inputPath).Output())
	data := testnet.Must(os.ReadFile(filepath.Join(outputDirectory, "payroll.xlsx")))
	options := testOptions
	options.Sheet, options.IgnoredColumns = testSheet, []string{"hours", "rate", "grade"}
	if file, err := Read(bytes.NewReader(data), options); err != nil || file.Transfers[0].Amount != 4_35 {
		t.Fatalf("error is %v, expected a first amount of 4.35", err)
	}
	for sheet, cell := range map[string]string{testSheet: "D2", "Pay rates": "B3"} {
		workbook := testnet.Must(excelize.OpenReader(bytes.NewReader(data)))
		testnet.Must(0, workbook.SetCellValue(sheet, cell, 500))
		testnet.Must(0, workbook.SetCalcProps(&excelize.CalcPropsOptions{CalcID: new(uint(excelJSEngineID))}))
		_, err := Read(testnet.Must(workbook.WriteToBuffer()), options)
		requireError(t, err, "but has the stale value")
	}
}

func FuzzFormula(f *testing.F) {
	for _, formula := range ordinaryFormulas {
		f.Add(strings.ReplaceAll(formula, "#", "4"))
	}
	f.Fuzz(func(t *testing.T, formula string) {
		cell := `<c r="C6"><f>` + html.EscapeString(formula) + `</f><v>3</v></c>`
		if file, err := Read(editWorkbookXML(replacePatterns(amountCellPattern, cell)), testOptions); err == nil && file.Transfers[1].Amount != 3_00 {
			t.Errorf("%q pays %d minor units, expected its cached value", formula, file.Transfers[1].Amount)
		}
	})
}
