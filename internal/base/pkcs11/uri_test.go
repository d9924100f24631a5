package pkcs11

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestURIAttributesAreDecoded(t *testing.T) {
	const path = "token=My%20token+1;id=%00%FF;type=private;slot-id=007;library-version=2"
	parsed, err := parseURI("PKCS11:" + path + "?pin-value=a%26b=c+d&module-path=/a/b.so")
	if err != nil {
		t.Fatal(err)
	}
	expectedPath := map[string]string{"token": "My token+1", "id": "\x00\xff", "type": "private", "slot-id": "7", "library-version": "2.0"}
	expectedQuery := map[string]string{"pin-value": "a&b=c+d", "module-path": "/a/b.so"}
	if !maps.Equal(parsed.path, expectedPath) || !maps.Equal(parsed.query, expectedQuery) || parsed.text != scheme+path {
		t.Errorf("the URI is %q", *parsed)
	}
}

func TestInvalidURIIsRefusedWithoutItsPIN(t *testing.T) {
	for _, text := range []string{
		"object=a;pin-value=SECRET", "object=a&pin-value=SECRET", "object=a;pin=SECRET", "SECRET", "?pin-valu=SECRET", "?pin-value=SECRET%",
		"?pin-value=a&SECRET", "?pin-value=SECRET&pin-value=SECRET", "?pin-value=SECRET&pin-source=/a", "?module-path=/a;pin-value=SECRET",
		"object=a;object=b", "object=a;", "type=cert", "slot-id=-1", "library-version=1.x", "object=" + strings.Repeat("a", maxURIBytes),
	} {
		if _, err := parseURI(scheme + text); err == nil || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%.60q gives the error %v", text, err)
		}
	}
}

func TestRedactPINsLeavesNoPartOfAPIN(t *testing.T) {
	for _, pin := range []string{"SECRET", "a SECRET", `a"SECRET`, `a\SECRET`, "a&SECRET", "a\nSECRET"} {
		message := RedactPINs(fmt.Sprintf("invalid argument %q: the cause", "pkcs11:?PIN-value="+pin))
		if strings.Contains(message, "SECRET") || !strings.HasSuffix(message, `": the cause`) {
			t.Errorf("the message is %q", message)
		}
	}
	if message := RedactPINs("open pkcs1:?pin-value=SECRET: no such file"); message != "open pkcs1:?pin-value=REDACTED no such file" {
		t.Errorf("the message is %q", message)
	}
}

func TestPINSourceIsAPathOrAFileURI(t *testing.T) {
	path := filepath.Join(t.TempDir(), "the pin")
	if err := os.WriteFile(path, []byte("\ufeff 12 34\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, source := range []string{path, "file:" + path, "file://" + path, "file://localhost" + path} {
		if pin, err := readPINFile(source); pin != " 12 34" || err != nil {
			t.Errorf("%q gives the PIN %q and the error %v", source, pin, err)
		}
	}
	for _, source := range []string{"SECRET", "file://host" + path, filepath.Dir(path)} {
		if _, err := readPINFile(source); err == nil || strings.Contains(err.Error(), source) {
			t.Errorf("%q gives the error %v", source, err)
		}
	}
}
