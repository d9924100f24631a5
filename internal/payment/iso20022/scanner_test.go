package iso20022

import (
	"reflect"
	"slices"
	"strings"
	"testing"
)

func TestScannerAcceptsWhatHubsGenerate(t *testing.T) {
	message := readInstantPayment()
	for name, text := range map[string]string{
		"plain":      message,
		"Windows":    "\ufeff" + strings.ReplaceAll(message, "\n", "\r\n"),
		"references": strings.NewReplacer("ü", "&#252;", "ß", "&#xDF;", `"`, "'", "UTF-8", "utf-8").Replace(message),
		"prefix":     `<a><p:Document xmlns:p="urn:x"><p:b/></p:Document></a>`,
	} {
		if !new(scanner).scanDocument(text, false) {
			t.Errorf("%s: the scanner declines the message", name)
		}
		compareTokens(t, text)
	}
}

func compareTokens(t *testing.T, text string) {
	t.Helper()
	var s scanner
	if len(text) > maxScannedBytes || !s.scanDocument(text, false) {
		return
	}
	if expected := slices.Collect(newTokenDecoder(strings.NewReader(text)).yieldTokens); !reflect.DeepEqual(s.tokens, expected) {
		t.Errorf("%q has the tokens\n%+v, but encoding/xml gives\n%+v", text, s.tokens, expected)
	}
}

func FuzzScannerEqualsDecoder(f *testing.F) {
	for _, content := range []string{
		"", " a\r\n b ", "a\rb", "\u00a0", "&#32;", "&lt;&#x1F600;&#65;", "&#0;", "&#xD800;", "&#X41;", "&#+65;", "&#13;", "&a;", "&amp", "]]>",
		"\xff", "\x01", "\ufffe", "<b/>", "<b / >", "<b></c>", "<b></bb>", "<b></b\n>", "<1/>", "<:b/>", "<b:/>", "<a:b:c/>", "<bü/>",
		`<b Ccy="a" p:Ccy='&quot;'/>`, `<b Ccy="<"/>`, `<b Ccy=a/>`, "<b\nCcy = 'a'/>", `<b xmlns:Ccy="a"/>`, "<!-- -->", "<![CDATA[a]]>",
		`<Document xmlns="a" xmlns="b"/>`, `<p:Document xmlns="a" xmlns:p="b"/>`, "<Document/>", `<xmlns:Document xmlns:xmlns="a"/>`,
	} {
		f.Add(`<?xml version="1.0" encoding="UTF-8"?>` + "\n<a>" + content + "</a>\n")
		f.Add(content)
	}
	f.Fuzz(compareTokens)
}
