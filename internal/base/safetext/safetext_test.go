package safetext

import (
	"encoding/csv"
	"strings"
	"testing"
)

func TestEscapeTerminal(t *testing.T) {
	for text, expected := range map[string]string{"Müller 株": "Müller 株", "a\x1b[2J\r\n\t": `a\x1b[2J\r\n\t`, "\u009b\u202e\u2028": `\u009b\u202e\u2028`, "\x9b": "\ufffd"} {
		if actual := EscapeTerminal(text); actual != expected {
			t.Errorf("EscapeTerminal(%q) is %q, expected %q", text, actual, expected)
		}
	}
}

func TestAppendCSVRecord(t *testing.T) {
	actual := string(AppendCSVRecord(nil, "", "a-b", "=1", "+1", "-1", "@a", " =1", "\t1", "＝1", "'a", "a;=1"))
	if expected := ",a-b,'=1,'+1,'-1,'@a,' =1,\"'\t1\",'＝1,''a,\"a;=1\"\n"; actual != expected {
		t.Errorf("record is %q, expected %q", actual, expected)
	}
}

func FuzzCSVCellIsRecoverable(f *testing.F) {
	f.Add("=\"a\",\nb")
	f.Add("'")
	f.Fuzz(func(t *testing.T, text string) {
		record, err := csv.NewReader(strings.NewReader(string(AppendCSVRecord(nil, "first", text)))).Read()
		// encoding/csv reads CRLF as LF.
		if err != nil || len(record) != 2 || strings.TrimPrefix(record[1], "'") != strings.ReplaceAll(text, "\r\n", "\n") {
			t.Fatalf("%q is read as %q with error %v", text, record, err)
		}
	})
}
