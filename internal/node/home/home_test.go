package home

import (
	"crypto/rand"
	"crypto/x509"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

func createTestHome(t *testing.T) *Home {
	t.Helper()
	validatorKey, err := bls.GenerateKey(rand.Reader)
	h := &Home{Directory: t.TempDir(), Config: NewConfig(), TransportKey: types.NewKeyFromSeed([32]byte{1}), ValidatorKey: validatorKey}
	h.Config.DialOverrides = map[types.NodeID][]string{3: {"127.0.0.1:9003", "[::1]:9004"}}
	h.Config.Retention.Duration = blockstore.MinRetention
	h.Config.UseSecureAPI()
	if err := errors.Join(err, Create(h, "")); err != nil {
		t.Fatal(err)
	}
	return h
}

func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected one that contains %q", err, expected)
	}
}

func TestCreatedHomeLoadsUnchanged(t *testing.T) {
	created := createTestHome(t)
	loaded := &Home{Directory: created.Directory}
	if err := loaded.LoadConfigAndKeys(); err != nil || !reflect.DeepEqual(loaded, created) {
		t.Fatalf("loaded %+v with error %v, expected %+v", loaded, err, created)
	}
	if err := Create(created, ""); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second Create returned %v, expected fs.ErrExist", err)
	}
}

func TestOnlyAnAbsentValidatorKeySelectsTheObserverRole(t *testing.T) {
	h := &Home{Directory: createTestHome(t).Directory}
	path := h.ResolvePath(ValidatorKeyFile)
	if err := errors.Join(os.Remove(path), h.LoadConfigAndKeys()); err != nil || h.ValidatorKey != nil {
		t.Fatalf("key is %v with error %v, expected neither", h.ValidatorKey, err)
	}
	expectError(t, errors.Join(os.Symlink("unmounted", path), h.LoadConfigAndKeys()), ValidatorKeyFile)
}

func TestInvalidConfigIsRefused(t *testing.T) {
	for input, expected := range map[string]string{
		"\napi_lisen = '127.0.0.1:1'": `line 2: unknown key "api_lisen"`,
		"api_listen = ':7600'":        "needs api_token_file",
		"api_listen = '0.0.0.0:7600'": "needs api_token_file",
		"peer_listen = '7601'":        "expected HOST:PORT",
		"retention = '1h'":            "below the minimum",
		"retention = 48":              "missing unit",
		"log_level = 'loud'":          "loud",
		"log_format = 'xml'":          "text or json",
		"tls_key_file = 'api.key'":    "set together",
		"version = 2":                 "version is 2",
		"[dial_overrides]\n3 = []":    "has no address",
	} {
		_, err := ParseConfig([]byte(input))
		expectError(t, err, expected)
	}
}

func TestUnusableKeyFilesAreRefused(t *testing.T) {
	h := createTestHome(t)
	_, err := ReadSigningKey(h.ResolvePath(ValidatorKeyFile))
	expectError(t, err, "scheme")

	path := h.ResolvePath(TransportKeyFile)
	data, readErr := os.ReadFile(path)
	writeErr := os.WriteFile(path, []byte(strings.Replace(string(data), `"secret_key": "01`, `"secret_key": "02`, 1)), 0o600)
	_, err = ReadSigningKey(path)
	expectError(t, errors.Join(readErr, writeErr, err), "does not match public_key")

	chmodErr := os.Chmod(path, 0o640)
	_, err = ReadSigningKey(path)
	expectError(t, errors.Join(chmodErr, err), "chmod 600")
}

func TestEncryptedKeyNeedsItsPassphrase(t *testing.T) {
	directory, key := t.TempDir(), types.NewKeyFromSeed([32]byte{0xab, 0xcd, 0xef})
	keyPath, passphrasePath := filepath.Join(directory, "key"), filepath.Join(directory, "passphrase")
	t.Setenv(PassphraseFileVariable, passphrasePath)
	if err := errors.Join(WriteSigningKey(keyPath, key, "correct"), os.WriteFile(passphrasePath, []byte("wrong"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if data, _ := os.ReadFile(keyPath); strings.Contains(string(data), "abcdef00") {
		t.Errorf("key file shows the seed: %s", data)
	}
	_, err := ReadSigningKey(keyPath)
	expectError(t, err, "wrong passphrase")
	if err := os.WriteFile(passphrasePath, []byte("correct\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if loaded, err := ReadSigningKey(keyPath); err != nil || loaded.Seed() != key.Seed() {
		t.Errorf("key differs or error is %v", err)
	}
}

func TestAPICertificateCoversOnlyItsHosts(t *testing.T) {
	h, expectedToken := createTestHome(t), NewToken()
	authority, err := NewAuthority()
	if err := errors.Join(err, h.SecureAPI(authority, expectedToken, "node7", "192.0.2.7")); err != nil {
		t.Fatal(err)
	}
	config, tlsErr := h.LoadAPITLS(slog.Default())
	if token, err := h.ReadAPIToken(); err != nil || tlsErr != nil || token != expectedToken {
		t.Fatalf("token is %q with errors %v and %v, expected %q", token, err, tlsErr, expectedToken)
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority.EncodeCertificate())
	for host, isCovered := range map[string]bool{"node7": true, "192.0.2.7": true, "127.0.0.1": true, "node8": false} {
		if _, err := getLeaf(t, config).Verify(x509.VerifyOptions{DNSName: host, Roots: roots}); (err == nil) != isCovered {
			t.Errorf("host %s: error is %v, expected coverage %t", host, err, isCovered)
		}
	}
}

func FuzzParseConfig(f *testing.F) {
	f.Add([]byte("api_listen = '[::1]:1'\nretention = '48h'\n[dial_overrides]\n1 = ['a:2']"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if config, err := ParseConfig(data); err == nil && !IsLoopback(config.APIListen) && (config.APITokenFile == "" || config.TLSKeyFile == "") {
			t.Errorf("accepted an unprotected API on %q", config.APIListen)
		}
	})
}

func FuzzParseKeyFile(f *testing.F) {
	f.Add([]byte(`{"version": 1, "scheme": "ed25519", "public_key": "00", "secret_key": "00"}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if file, err := ParseKeyFile(data); err == nil && file.SecretKey == "" && len(file.EncryptedSecretKey) == 0 {
			t.Error("accepted a key file without a secret")
		}
	})
}
