// Package softhsm gives tests their own SoftHSM tokens, and the program that loads the module.
package softhsm

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"marlowe.example/marrow/internal/base/pkcs11"
)

const (
	// PIN is the user PIN of a new token.
	PIN = "user-pin-7391"

	// requireVariable turns a skip into a failure.
	requireVariable = "MARROW_REQUIRE_SOFTHSM"
	configVariable  = "SOFTHSM2_CONF"
	utility         = "softhsm2-util"
)

var (
	// rootDirectory has the helper, and the tokens that are present.
	rootDirectory string
	tokenCount    atomic.Uint64
)

// prepareProcess sets the environment of the whole test process, so that tests can run in parallel.
var prepareProcess = sync.OnceValue(func() (err error) {
	if rootDirectory, err = os.MkdirTemp("", "marrow-softhsm"); err != nil {
		return err
	}
	build := exec.Command("go", "build", "-o", rootDirectory, "marlowe.example/marrow/cmd/"+pkcs11.HelperName)
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build %s: %w: %s", pkcs11.HelperName, err, output)
	}
	configPath, err := writeConfig(rootDirectory)
	return errors.Join(err, os.Setenv(configVariable, configPath),
		os.Setenv("PATH", rootDirectory+string(os.PathListSeparator)+os.Getenv("PATH")))
})

// RemoveFiles is for TestMain, after the tests.
func RemoveFiles() { _ = os.RemoveAll(rootDirectory) }

func writeConfig(directory string) (path string, _ error) {
	path, tokens := filepath.Join(directory, "softhsm2.conf"), filepath.Join(directory, "tokens")
	return path, errors.Join(os.Mkdir(tokens, 0o700), os.WriteFile(path, []byte("directories.tokendir = "+tokens+"\n"), 0o600))
}

// Token is an initialized token.
type Token struct {
	t testing.TB
	// PINPath is the pin-source of FormatURI.
	Label, PINPath          string
	presentPath, absentPath string
	// configPath selects the directory of absentPath.
	configPath string
}

// NewToken returns a token that is present and has no key. It skips the test if SoftHSM is not installed.
func NewToken(t testing.TB) *Token {
	if _, err := exec.LookPath(utility); err != nil && os.Getenv(requireVariable) == "" {
		t.Skipf("%s is not installed", utility)
	}
	directory := t.TempDir()
	token := &Token{t: t, Label: fmt.Sprint("token-", tokenCount.Add(1)), PINPath: filepath.Join(directory, "pin")}
	configPath, err := writeConfig(directory)
	token.requireSuccess(errors.Join(err, prepareProcess(), os.WriteFile(token.PINPath, []byte(PIN+"\n"), 0o600)))
	// Other tests must not see a token that is half initialized.
	command := exec.Command(utility, "--init-token", "--free", "--label", token.Label, "--pin", PIN, "--so-pin", "officer-pin")
	command.Env = append(os.Environ(), configVariable+"="+configPath)
	output, err := command.CombinedOutput()
	paths, _ := filepath.Glob(filepath.Join(directory, "tokens", "*"))
	if err != nil || len(paths) != 1 {
		t.Fatalf("%s has created %d tokens: %v: %s", utility, len(paths), err, output)
	}
	token.configPath = configPath
	token.absentPath, token.presentPath = paths[0], filepath.Join(rootDirectory, "tokens", filepath.Base(paths[0]))
	token.Insert()
	return token
}

func (k *Token) requireSuccess(err error) {
	if k.t.Helper(); err != nil {
		k.t.Fatal(err)
	}
}

// FormatURI returns the URI of the key with label, including the module and the PIN's file.
func (k *Token) FormatURI(label string) string {
	return fmt.Sprintf("pkcs11:token=%s;object=%s?module-name=softhsm2&pin-source=%s", k.Label, label, k.PINPath)
}

// GenerateKey creates the key with label, and returns its URI.
func (k *Token) GenerateKey(label string, curve pkcs11.Curve) string {
	key, err := pkcs11.GenerateKey(k.FormatURI(label), curve, nil)
	k.requireSuccess(err)
	key.Close()
	return k.FormatURI(label)
}

// Remove takes the token away from every process.
func (k *Token) Remove() { k.requireSuccess(os.Rename(k.presentPath, k.absentPath)) }

// Insert undoes Remove.
func (k *Token) Insert() { k.requireSuccess(os.Rename(k.absentPath, k.presentPath)) }

// Isolate is Remove, except for the processes whose environment has variable. They have no other token, so
// a fault of its files, which are in directory, affects no other test.
func (k *Token) Isolate() (directory, variable string) {
	k.Remove()
	return k.absentPath, configVariable + "=" + k.configPath
}
