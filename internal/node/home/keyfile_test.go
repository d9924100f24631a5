package home

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestMountedEncryptedKeysOfEveryVersionOpen(t *testing.T) {
	directory := t.TempDir()
	passphrasePath := filepath.Join(directory, "passphrase")
	t.Setenv(PassphraseFileVariable, passphrasePath)
	var seeds [][32]byte
	for _, name := range []string{"encrypted-version1.json", "encrypted-version2.json"} {
		path := filepath.Join(directory, name)
		data, err := os.ReadFile(filepath.Join("testdata", name))
		err = errors.Join(err, os.WriteFile(passphrasePath, []byte("correct"), 0o600), WritePrivateFile(path, data), os.Chmod(path, 0o440))
		key, readErr := ReadSigningKey(path)
		if err := errors.Join(err, readErr); err != nil {
			t.Fatal(err)
		}
		seeds = append(seeds, key.Seed())
	}
	if seeds[0] != seeds[1] {
		t.Error("the converted key differs from its original")
	}
}
