package table

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/charmap"

	"marlowe.example/marrow/internal/payment/directory"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

var testOptions = Options{Source: types.Account{Member: "acme"}, Decimals: 2, Currency: "EUR", IgnoredColumns: []string{"Name"}}

func readText(text string, options Options) (*File, error) {
	return Read(strings.NewReader(text), options)
}

func parseDirectory(text string) directory.Directory {
	return testnet.Must(ReadDirectory(strings.NewReader(text)))
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}

var equivalentFiles = map[string]string{
	"plain":              "id,to,amount,memo\na,birch/1,1250.50,Grüße\nb,cedar,3,\n",
	"semicolons":         "sep=;\r\nID;To;AMOUNT;Memo\r\na;Birch/1;1.250,50;Grüße\r\nb;cedar;3,0;\r\n",
	"tabs":               "memo\tamount\tto\tid\nGrüße\t1 250,5\tbirch/1\ta\n\t3.0000\tcedar\tb\n",
	"carriage returns":   "id|to|amount|memo\ra|birch/1|1'250.50|Grüße\rb|cedar|3\r",
	"titles and blanks":  "Payroll,,,\n\n id , to , amount , memo\n,,,\n a\u00a0, birch/1, \"1,250.50\", Grüße\n\nb,cedar,3,\n,,,\n",
	"further columns":    "name,id,from,to,amount,memo\nAnn,a,acme/0,birch/1,1250.50,Grüße\nBob,b,,cedar,3,\n",
	"currency":           "id,to,amount,currency,memo,status,\na,birch/1,0001250.50,EUR,Grüße,,\nb,cedar,3,eur,,,\n",
	"trailing delimiter": "id,to,amount,memo\na,birch/1,1250.50,Grüße,\nb,cedar,3,,\n",
}

var expectedTransfers = []types.Transfer{
	{ID: "a", From: testOptions.Source, To: types.Account{Member: "birch", Number: 1}, Amount: 125050, Memo: "Grüße"},
	{ID: "b", From: testOptions.Source, To: types.Account{Member: "cedar"}, Amount: 300},
}

func TestSpreadsheetFormsGiveTheSameTransfers(t *testing.T) {
	for name, text := range equivalentFiles {
		if file, err := readText(text, testOptions); err != nil || !slices.Equal(file.Transfers, expectedTransfers) {
			t.Errorf("%s: got %+v and error %v", name, file, err)
		}
	}
}

func TestErrorsNameRowAndCause(t *testing.T) {
	const header = "id,to,amount,memo\n"
	for _, test := range []struct{ text, expected string }{
		{"", "no header row"},
		{"id,to,sum\na,birch,1\n", `columns ["amount"]`},
		{"id,to,amount,Amount\n", `"amount" twice`},
		{"PK\x03\x04", "workbook"},
		{header, "no payment"},
		{"a,birch,1,\n" + header + "b,birch,1,\n", "row 1: a payment precedes"},
		{header + "a,birch,1,\"two\nlines\"\n\nb,birch,1.234,\n", `row 4: amount "1.234" is ambiguous`},
		{header + "a,birch,12,50,\n", "row 2: the amount is ambiguous"},
		{header + "a,birch,1,250.00,\n", "row 2: the amount is ambiguous"},
		{header + "a,birch,12", "truncated"},
		{header + "a,birch,1,\"open\nb,birch,1,\n", "line 2"},
		{header + "a,birch,x,\na,birch,1,\n", `row 3: duplicate id "a", first used in row 2`},
		{header + "a,birch,0,\n", "row 2: amount must be positive"},
		{header + "Total,,1,\n", `row 2: column "to" is empty`},
		{header + "a,birch,1,Gr\xfc\xdfe\n", "CSV UTF-8"},
		{header + "a,birch,1," + strings.Repeat("m", 141) + "\n", "row 2: memo"},
		{header + "1.23457E+11,birch,1,\n", "rounded"},
		{"id,to,amount,from\na,birch,1,cedar\n", `signs for member "acme"`},
		{"id,to,amount,form\na,birch,1,acme/2\n", `row 2: the unknown column "form"`},
		{header + "a,birch,12,50,rent\n", "row 2: the row has 5 cells"},
		{header + "u-1,birch/4,1,250.00\n", "row 2: the amount is ambiguous: it is 1, or 1,250.00"},
		{header + "a,birch,1.250,50\n", "or 1.250,50"},
		{"id,to,memo,amount\na,birch,1,250.00\n", "it is 250.00, or 1,250.00"},
		{"id,to,amount,name\na,birch,12,5\n", "or 12,5"},
		{"to,amount,id,memo\nbirch,1,250,a\n", "or 1,250"},
		{"id,to,amount,currency\na,birch,1,JPY\n", `row 2: currency is "JPY", but the network settles in EUR`},
		{"id,to,amount,currency\na,birch,1,\n", `row 2: currency is ""`},
		{"id,to,amount,Status\na,birch,1,\nb,birch,1,cancelled\n", `row 3: the unknown column "status" has "cancelled"`},
		{"id,to,amount,execution date\na,birch,1,2099-01-01\n", `--ignore-column "execution date"`},
		{"id,to,amount,\na,birch,1,void\n", `--ignore-column "4"`},
		{header + "a,birch,0000056789,\n", "row 2: amount \"0000056789\" has leading zeros"},
		{header + "#REF!,birch,1,\n", "error value"},
		{"a,birch,1.234,\n" + header + "b,birch,1,\n", "row 1: a payment precedes"},
		{header + strings.Repeat(",", 2*maxRowBytes), "row 2: the row exceeds the limit"},
		{header + strings.Repeat(",birch,1,\n", maxListedRows+7), "and 7 more"},
	} {
		if _, err := readText(test.text, testOptions); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%.80q: error is %v, expected %q", test.text, err, test.expected)
		}
	}
}

func TestOptionsStateTheMeaning(t *testing.T) {
	for row, test := range map[string]struct {
		options  Options
		expected string
	}{
		"a,birch,0000056789,":              {Options{AmountUnit: UnitMinor}, "a birch/0 56789 "},
		"b,birch,0000056789,":              {Options{AmountUnit: UnitMajor}, "b birch/0 5678900 "},
		`a,birch,"1",250.00`:               {Options{}, "a birch/0 100 250.00"},
		"1001,birch,100,1001":              {Options{}, "1001 birch/0 10000 1001"},
		"a,birch,12,50":                    {Options{DecimalSeparator: "."}, "a birch/0 1200 50"},
		"a,birch,1,Gr\xfc\xdfe":            {Options{Encoding: charmap.Windows1252}, "a birch/0 100 Grüße"},
		"a,birch,2.50,":                    {Options{ControlTotal: 250}, "a birch/0 250 "},
		"a,de36 2105 0170 0024 6909 59,1,": {Options{Directory: parseDirectory("DE36210501700024690959,birch/3\n")}, "a birch/3 100 "},
	} {
		test.options.Source, test.options.Decimals = testOptions.Source, 2
		file, err := readText("id,to,amount,memo\n"+row+"\n", test.options)
		if err != nil {
			t.Fatalf("%q: %v", row, err)
		}
		transfer := file.Transfers[0]
		if actual := fmt.Sprintf("%s %v %d %s", transfer.ID, transfer.To, transfer.Amount, transfer.Memo); actual != test.expected {
			t.Errorf("%q: got %q, expected %q", row, actual, test.expected)
		}
	}
}

func TestControlTotalFindsTruncation(t *testing.T) {
	options := testOptions
	options.ControlTotal = 1250_00
	_, err := readText("id,to,amount\na,birch,12", options)
	requireError(t, err, "--control-total is 1250.00, but the 1 amounts add up to 12.00")
}

func TestDelimitersTakeMemoryInProportion(t *testing.T) {
	const sizeBytes, maxRatio = 4 << 20, 8
	text := "id,to,amount\n" + strings.Repeat(",", sizeBytes)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := readText(text, testOptions)
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; err == nil || allocatedBytes > maxRatio*sizeBytes {
		t.Errorf("allocated %d bytes for a file of %d, with error %v", allocatedBytes, sizeBytes, err)
	}
}

func TestParseAmount(t *testing.T) {
	// An expected amount of 0 means an error.
	for _, test := range []struct {
		text, separator string
		decimals        uint8
		expected        uint64
	}{
		{"1,234", "", 2, 0}, {"1.234", "", 3, 0}, {"1.000", "", 0, 0}, {"12.500", "", 2, 0},
		{"1,234", ".", 2, 123400}, {"1,234", ",", 3, 1234}, {"1,234", ",", 2, 0}, {"12,50", ".", 2, 0},
		{"0.125", "", 3, 125}, {"1234,567", "", 3, 1234567}, {"1.234.567", "", 0, 1234567}, {"1,23,456.5", "", 1, 1234565},
		{".5", "", 2, 50}, {"10.00", "", 0, 10}, {"1\u202f000", "", 0, 1000}, {"1.2345", "", 2, 0},
		{"1,23.4", "", 2, 0}, {"12 50", "", 2, 0}, {"-1", "", 2, 0}, {"(1)", "", 2, 0}, {"$1", "", 2, 0},
		{"1.2E+07", "", 2, 0}, {".", "", 2, 0}, {"184467440737095516.16", "", 2, 0},
	} {
		if actual, err := ParseAmount(test.text, test.separator, test.decimals); actual != test.expected || (err != nil) != (test.expected == 0) {
			t.Errorf("%+v: got %d and error %v", test, actual, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, text := range equivalentFiles {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		file, err := readText(string(data), testOptions)
		if err != nil {
			return
		}
		isUsed := map[string]bool{}
		for _, transfer := range file.Transfers {
			if transfer.Validate() != nil || transfer.From.Member != testOptions.Source.Member || isUsed[transfer.ID] {
				t.Fatalf("accepted the invalid or repeated transfer %+v", transfer)
			}
			isUsed[transfer.ID] = true
		}
	})
}
