package archive

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const testObject = "0123456789"

// startStore serves all of testObject for any range, with contentRange unless that is empty.
func startStore(t *testing.T, contentRange string, readCredentials func() (S3Credentials, error)) Bucket {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		if contentRange != "" {
			w.Header().Set("Content-Range", contentRange)
			w.WriteHeader(http.StatusPartialContent)
		}
		testnet.Must(io.WriteString(w, testObject))
	}))
	t.Cleanup(server.Close)
	return testnet.Must(NewS3Bucket(S3Config{URL: server.URL + "/ledger", ReadCredentials: readCredentials}))
}

func TestRangeIsReadFromAStoreThatIgnoresIt(t *testing.T) {
	bucket := startStore(t, "", readTestCredentials)
	for offset, expected := range map[int]string{0: "012", 4: "456", 9: "9", 12: ""} {
		if data, err := bucket.GetRange(t.Context(), "name", offset, 3); err != nil || string(data) != expected {
			t.Errorf("offset %d has %q and error %v, expected %q", offset, data, err, expected)
		}
	}
}

func TestObjectIsNotStoredInAStoreThatServesAnotherRange(t *testing.T) {
	store := New(startStore(t, "bytes 0-9/10", readTestCredentials), types.Hash{})
	if err := store.storeObject(t.Context(), "name", []byte(testObject)); err == nil || errors.Is(err, ErrDamaged) {
		t.Errorf("error is %v, expected a failure of the store", err)
	}
}

func TestMissingCredentialsFileIsNotAMissingObject(t *testing.T) {
	bucket := startStore(t, "", func() (S3Credentials, error) { return S3Credentials{}, fmt.Errorf("archive.toml: %w", fs.ErrNotExist) })
	if err := New(bucket, types.Hash{}).CheckBlockExists(t.Context(), new(types.Header)); err == nil || errors.Is(err, ErrDamaged) {
		t.Errorf("error is %v, expected a failure of the store", err)
	}
}

// net/http reads the proxy variables once per process, so the test reads the transport.
func TestS3RequestsIgnoreTheProxyVariables(t *testing.T) {
	if transport := testnet.Must(newDirectTransport(nil)); transport.Proxy != nil {
		proxy, _ := transport.Proxy(&http.Request{URL: &url.URL{Scheme: "https", Host: "store.example"}})
		t.Errorf("the transport selects a proxy, here %v", proxy)
	}
}
