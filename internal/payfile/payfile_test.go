package payfile

import (
	"slices"
	"strings"
	"testing"

	"marlowe.example/marrow/types"
)

var testOptions = Options{Source: types.Account{Member: "acme"}, Decimals: 2}

var equivalentFiles = map[string]string{
	"plain":              "id,to,amount,memo\na,birch/1,1250.50,Grüße\nb,cedar,3,\n",
	"semicolons":         "sep=;\r\nID;To;AMOUNT;Memo\r\na;Birch/1;1.250,50;Grüße\r\nb;cedar;3,0;\r\n",
	"tabs":               "memo\tamount\tto\tid\nGrüße\t1 250,5\tbirch/1\ta\n\t3.0000\tcedar\tb",
	"carriage returns":   "id|to|amount|memo\ra|birch/1|1'250.50|Grüße\rb|cedar|3\r",
	"titles and blanks":  "Payroll,,,\n\n id , to , amount , memo\n,,,\n a\u00a0, birch/1, \"1,250.50\", Grüße\n\nb,cedar,3,\n,,,\n",
	"further columns":    "name,id,from,to,amount,memo\nAnn,a,acme/0,birch/1,1250.50,Grüße\nBob,b,,cedar,3,\n",
	"trailing delimiter": "id,to,amount,memo\na,birch/1,1250.50,Grüße,\nb,cedar,3,,\n",
}

func TestSpreadsheetFormsGiveTheSameTransfers(t *testing.T) {
	expected := []types.Transfer{
		{ID: "a", From: testOptions.Source, To: types.Account{Member: "birch", Number: 1}, Amount: 125050, Memo: "Grüße"},
		{ID: "b", From: testOptions.Source, To: types.Account{Member: "cedar"}, Amount: 300},
	}
	for name, text := range equivalentFiles {
		if file, err := Parse([]byte(text), testOptions); err != nil || !slices.Equal(file.Transfers, expected) {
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
		{header + "a,birch,12,50,\n", "row 2: the row has 5 cells"},
		{header + "a,birch,1,250.00,\n", "row 2: the row has 5 cells"},
		{header + "a,birch,12", "truncated"},
		{header + "a,birch,1,\"open\nb,birch,1,\n", "line 2"},
		{header + "a,birch,x,\na,birch,1,\n", `row 3: duplicate id "a", first used in row 2`},
		{header + "a,birch,0,\n", "row 2: amount must be positive"},
		{header + "Total,,1,\n", `row 2: column "to" is empty`},
		{header + "a,birch,1,Gr\xfc\xdfe\n", "CSV UTF-8"},
		{header + "a,birch,1," + strings.Repeat("m", 141) + "\n", "row 2: memo"},
		{header + "1.23457E+11,birch,1,\n", "rounded"},
		{header + "'-1,birch,1,\n", "apostrophe"},
		{"id,to,amount,from\na,birch,1,cedar\n", `signs for member "acme"`},
		{"id,to,amount,form\na,birch,1,acme/2\n", `rename the column to "from"`},
		{header + strings.Repeat(",birch,1,\n", maxListedRows+7), "and 7 more"},
	} {
		if _, err := Parse([]byte(test.text), testOptions); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%.80q: error is %v, expected %q", test.text, err, test.expected)
		}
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
		if actual, err := parseAmount(test.text, test.separator, test.decimals); actual != test.expected || (err != nil) != (test.expected == 0) {
			t.Errorf("%+v: got %d and error %v", test, actual, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, text := range equivalentFiles {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		file, err := Parse(data, testOptions)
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
