package strictjson

import (
	"strings"
	"testing"
)

type document struct {
	Name  string `json:"name"`
	Items []struct {
		Count int `json:"count"`
	} `json:"items"`
}

func TestDecodeFillsDestination(t *testing.T) {
	var actual document
	err := Decode([]byte(`{"items": [{"count": 2}], "name": "a"}`), &actual)
	if err != nil || actual.Name != "a" || actual.Items[0].Count != 2 {
		t.Fatalf("got %+v and error %v", actual, err)
	}
}

func TestDecodeDropsNoInput(t *testing.T) {
	for text, expected := range map[string]string{
		"{\"name\": \"a\",\n\"name\": \"b\"}":   `line 2: duplicate field "name"`,
		`{"name": "a", "n\u0061me": "b"}`:       `duplicate field "name"`,
		`{"items": [{"count": 1, "count": 2}]}`: `duplicate field "count"`,
		`{"name": "a", "Name": "b"}`:            `unknown field "Name"`,
		`{"name": "a"} {"name": "b"}`:           "after top-level value",
		"{\"name\": \"\xff\"}":                  "invalid UTF-8",
		`{"items": [{"count": "1"}]}`:           "/items/0/count",
		"":                                      "unexpected EOF",
	} {
		if err := Decode([]byte(text), new(document)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error is %v, expected %q", text, err, expected)
		}
	}
}
