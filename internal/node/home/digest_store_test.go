package home

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
)

func TestInvalidDigestStoreIsRefusedWithoutQuotingIt(t *testing.T) {
	for value, expected := range map[string]string{
		"postgres://user:hunter2@db/marrow":          "has a password",
		"postgres://user:12/hunter2@db/marrow":       "has a password",
		"postgres://user:12?hunter2@db/marrow":       "has a password",
		"postgres://user@db/marrow?password=hunter2": "has a password",
		"postgres://user:%hunter2@db/marrow":         "is neither",
		"postgres://db/marrow?sslpassword=hunter2":   "a parameter other than",
		"postgres://db/marrow?hunter2":               "a parameter other than",
		"postgres://hunter2":                         "is neither",
		"postgres:///hunter2":                        "is neither",
		"mysql://user:hunter2@db/marrow":             "is neither",
		"host=db password=hunter2":                   "is neither",
		"data/hunter2":                               "is neither",
	} {
		config := NewConfig()
		config.DigestStore = value
		if err := config.Validate(); err == nil || !strings.Contains(err.Error(), expected) ||
			strings.Contains(err.Error(), "hunter2") {
			t.Errorf("error for %q is %v, expected %q and no part of the value", value, err, expected)
		}
	}
}

func TestRemoteDigestStoreVerifiesItsServerByDefault(t *testing.T) {
	for value, expected := range map[string]string{
		"postgres://u@db/m":                      "postgres://u@db/m?sslmode=verify-full",
		"postgres://u@/m?host=db":                "postgres://u@/m?host=db&sslmode=verify-full",
		"postgres://u@db/m?sslrootcert=a%20b":    "postgres://u@db/m?sslmode=verify-full&sslrootcert=%2Fhome%2Fa%20b",
		"postgres://u@db/m?sslmode=disable":      "postgres://u@db/m?sslmode=disable",
		"postgresql://u@127.0.0.1:5433/m":        "postgresql://u@127.0.0.1:5433/m",
		"postgres://u@/m?host=/run/postgresql/x": "postgres://u@/m?host=%2Frun%2Fpostgresql%2Fx",
	} {
		h := &Home{Directory: "/home", Config: Config{DigestStore: value}}
		if actual, err := h.BuildDigestStoreURL(); actual != expected {
			t.Errorf("URL for %q is %q with error %v, expected %q", value, actual, err, expected)
		}
	}
}

func TestDigestDirectoryMustBeOutsideTheHome(t *testing.T) {
	root := t.TempDir()
	h := &Home{Directory: filepath.Join(root, "home")}
	testnet.Must(0, os.Mkdir(h.Directory, 0o700))
	testnet.Must(0, os.Symlink(h.Directory, filepath.Join(root, "link")))
	for value, isValid := range map[string]bool{
		h.Directory: false, h.Directory + "/digests": false, root + "/link/digests": false, "../home/digests": false,
		h.Directory + "-digests": true, "../digests": true,
	} {
		h.Config.DigestStore = value
		if _, err := h.LocateDigestDirectory(); (err == nil) != isValid {
			t.Errorf("error for %q is %v, expected isValid %t", value, err, isValid)
		}
	}
}

func TestDigestStorePasswordFileMustBePrivate(t *testing.T) {
	h := &Home{Directory: t.TempDir(), Config: Config{DigestStorePasswordFile: "password"}}
	testnet.Must(0, os.WriteFile(h.ResolvePath("password"), []byte(" two words\n"), 0o600))
	if password, err := h.ReadDigestStorePassword(); password != " two words" {
		t.Errorf("password is %q with error %v, expected the line without its end", password, err)
	}
	testnet.Must(0, os.Chmod(h.ResolvePath("password"), 0o644))
	if password, err := h.ReadDigestStorePassword(); password != "" || err == nil {
		t.Errorf("password is %q with error %v, expected a refusal of mode 0644", password, err)
	}
}
