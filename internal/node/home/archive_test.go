package home

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/testing/testnet"
)

func TestInvalidArchiveSettingsNameTheCauseButNoSecret(t *testing.T) {
	const url, credentials = "archive = 'https://127.0.0.1/ledger'\n", "archive_credentials_file = 'valid'\n"
	h := &Home{Directory: t.TempDir(), Genesis: testnet.New(testnet.Config{}).Genesis}
	testnet.Must(0, os.WriteFile(h.ResolvePath("valid"), []byte("\ufeffaccess_key_id = 'a'\r\nsecret_access_key = 'SECRET'\r\n"), 0o600))
	testnet.Must(0, os.WriteFile(h.ResolvePath("unquoted"), []byte("secret_access_key = SECRET"), 0o600))
	for text, expected := range map[string]string{
		url + credentials:          "<nil>",
		"archive = 'data/archive'": "inside the data directory",
		"archive_region = 'eu'":    "archive is not a URL",
		url:                        "archive_credentials_file must be set",
		url + "archive_credentials_file = 'unquoted'":                 "expected exactly the two TOML lines",
		credentials + "archive = 's3://ledger'":                       "expected a URL of the form",
		credentials + "archive = 'https://a:SECRET@127.0.0.1/ledger'": "without credentials",
		credentials + "archive = 'https://127.0.0.1'":                 `bucket ""`,
	} {
		var err error
		if h.Config, err = ParseConfig([]byte(text)); err == nil {
			_, err = h.OpenArchive(vfs.Default)
		}
		if message := fmt.Sprint(err); !strings.Contains(message, expected) || strings.Contains(message, "SECRET") {
			t.Errorf("%q has error %v, expected %q", text, err, expected)
		}
	}
}
