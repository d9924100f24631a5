package table

import (
	"strings"
	"testing"
)

func TestUnquotedAmountWithAUnitIsRefused(t *testing.T) {
	for _, amount := range []string{
		"1,250.00 EUR", "12,50 €", "1,250.00-", "1,250.505", "12,50EUR", "12,50 Euro", "1,250 USD", "1,250.00 net of fees", "1.250,50 CR",
	} {
		for _, rowEnd := range []string{"\n", ",\n"} {
			_, err := readText("id,to,amount,memo\na,birch,"+amount+rowEnd, testOptions)
			requireError(t, err, "row 2: the amount is ambiguous")
		}
	}
	for text, expected := range map[string]string{
		"id,to,amount,memo\na,birch,12,5055 net,\n":                "is ambiguous",
		"id,to,amount,memo\na,birch,1,250,000.00 EUR,\n":           "row 2",
		"id,to,memo,amount\na,birch,EUR 1,250.00\n":                "is ambiguous",
		"id,to,memo,amount\na,birch,€12,50\n":                      "is ambiguous",
		"id;to;memo;amount;name\na;birch;Invoices 12;13;500,00;\n": "its amount is 13 or 500,00",
	} {
		_, err := readText(text, testOptions)
		requireError(t, err, expected)
	}
}

func TestMemoThatStartsWithANumberIsAccepted(t *testing.T) {
	for _, cells := range []string{
		"100,12 chairs", "100,2027 rent", "100,01.02.2027", "100,12/2026", "100,1.5 hours", "100.00,50 €", `"100",50 €`, "100.00,2027 rent,",
	} {
		if file, err := readText("id,to,amount,memo\na,birch,"+cells+"\n", testOptions); err != nil || file.Transfers[0].Amount != 100_00 {
			t.Errorf("%q: got %+v and error %v, expected an amount of 100.00", cells, file, err)
		}
	}
}

func TestRowsThatStrayQuotesMergeAreRefused(t *testing.T) {
	for _, text := range []string{
		"id;to;amount;memo\na;birch;10;Rent\nb;birch;20;\"\nc;cedar;30;\"\n",
		"name\tid\tto\tamount\r\n\"Big Al\ta\tbirch\t1\r\nBob\tb\tbirch\t2\r\n12\"\tc\tcedar\t3\r\n",
		"id,name,to,amount\na,\"Al,birch,5\nb,12\",cedar,7\n",
		"id,to,amount,\"note\na,birch,5,\"\nb,cedar,7,\n",
		"\"Payroll\na,birch,5,\"\nid,to,amount,memo\nb,cedar,7,\n",
	} {
		_, err := readText(text, testOptions)
		requireError(t, err, "may be a row of its own")
	}
	_, err := ReadDirectory(strings.NewReader("identifier,account,name\nBIRCDEFF,birch,\"\nCEDRDEFF,cedar,\"\n"))
	requireError(t, err, "may be a row of its own")
}

func TestQuotedCellWithSeveralLinesIsAccepted(t *testing.T) {
	for _, text := range []string{
		"name,id,to,amount\n\"Ann\nLee\",a,birch,5\n", "id,to,amount,name\na,birch,5,\"Ann Lee\nMain St, Berlin, DE\n10115\"\n",
	} {
		if file, err := readText(text, testOptions); err != nil || len(file.Transfers) != 1 {
			t.Errorf("%q: got %+v and error %v, expected one transfer", text, file, err)
		}
	}
}

func TestDirectoryThatMayEndInsideACellIsRefused(t *testing.T) {
	for _, text := range []string{
		"identifier,account\nBIRCDEFF,birch/1\nCEDRDEFF,cedar/4", "identifier,account,bank\n1234,birch/1,BIRCDEFF",
		"account,identifier\nbirch,USABA:0210", "identifier,account,bank,name\n1234,birch/1",
	} {
		_, err := ReadDirectory(strings.NewReader(text))
		requireError(t, err, "may be truncated")
	}
}
