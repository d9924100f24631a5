package home

import (
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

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
		url + "archive_credentials_file = 'unquoted'":                 "expected only the TOML lines",
		"archive_ca_file = 'valid'":                                   "archive is not an https URL",
		url + credentials + "archive_ca_file = 'valid'":               "certificate",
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

func TestS3ArchiveUsesAPrivateCAAndTheCurrentSessionToken(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		isTokenSigned := strings.Contains(request.Header.Get("Authorization"), "x-amz-security-token")
		if request.Header.Get("X-Amz-Security-Token") != "renewed" || !isTokenSigned {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		http.ServeContent(w, request, "probe", time.Unix(1, 0), strings.NewReader("marrow archive\n"))
	}))
	defer server.Close()
	h := &Home{Directory: t.TempDir(), Genesis: testnet.New(testnet.Config{}).Genesis}
	writeToken := func(token string) {
		content := fmt.Appendf(nil, "access_key_id = 'a'\nsecret_access_key = 'b'\nsession_token = %q\n", token)
		testnet.Must(0, os.WriteFile(h.ResolvePath("archive.toml"), content, 0o600))
	}
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	testnet.Must(0, os.WriteFile(h.ResolvePath("ca.crt"), certificate, 0o600))
	h.Config = Config{Archive: server.URL + "/ledger", ArchiveCredentialsFile: "archive.toml"}
	untrusted := testnet.Must(h.OpenArchive(vfs.Default))
	h.Config.ArchiveCAFile = "ca.crt"
	remote := testnet.Must(h.OpenArchive(vfs.Default))
	missingErr := remote.Probe(t.Context())
	writeToken("expired")
	untrustedErr := untrusted.Probe(t.Context())
	expiredErr := remote.Probe(t.Context())
	writeToken("renewed")
	renewedErr := remote.Probe(t.Context())
	results := map[string]error{"archive.toml": missingErr, "certificate": untrustedErr, "Access Denied": expiredErr, "<nil>": renewedErr}
	for expected, err := range results {
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
