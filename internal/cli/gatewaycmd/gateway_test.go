package gatewaycmd

import (
	"os"
	"path/filepath"
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
)

func TestKeyFileCanHaveAURI(t *testing.T) {
	const uri = "pkcs11:token=bank;object=payments?pin-source=/run/pin"
	path := filepath.Join(t.TempDir(), "payment.key")
	for content, expected := range map[string]string{uri + "\n": uri, "\ufeff" + uri + "\r\n": uri, `{"scheme": "ed25519"}`: path} {
		testnet.Must(0, os.WriteFile(path, []byte(content), 0o600))
		if actual := resolveKeyReference(path); actual != expected {
			t.Errorf("a file with %q resolves to %q, expected %q", content, actual, expected)
		}
	}
}
