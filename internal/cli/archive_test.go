package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/testing/golden"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestArchiveVerificationAndAuditNameEveryDamagedObject(t *testing.T) {
	directory := t.TempDir()
	golden.ExtractVersion2(t, directory)
	t.Chdir(filepath.Join(directory, "network", "nodes"))
	assertResult := func(arguments, expected string) {
		t.Helper()
		root := NewRootCommand()
		root.SetArgs(strings.Fields(arguments))
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		if err := root.ExecuteContext(t.Context()); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%q has error %v, expected %q", arguments, err, expected)
		}
	}
	findObject := func(pattern string) string { return testnet.Must(filepath.Glob("0/archive/*/v1/" + pattern))[0] }
	flipLastBit := func(path string) {
		content := testnet.Must(os.ReadFile(path))
		content[len(content)-1] ^= 1
		testnet.Must(0, os.WriteFile(path, content, 0o600))
	}
	assertResult("archive verify 0", "<nil>")
	assertResult("archive verify 1", "has no config.toml that sets archive")

	testnet.Must(0, os.Remove(findObject("blocks/*/*/000000000007-*")))
	flipLastBit(findObject("blocks/*/*/000000001023-*"))
	assertResult("archive verify 0", "block is missing or damaged in the archive: 7, 1023")
	assertResult("audit 0", "block is missing or damaged in the archive: 7, 1023")
	flipLastBit(findObject("index/*/*"))
	assertResult("archive verify 0", "index is missing or damaged in the archive: 1 to 1023")
	testnet.Must(0, os.RemoveAll("0/archive"))
	assertResult("archive verify 0", "archive directory is unavailable")
}
