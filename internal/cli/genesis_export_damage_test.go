package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/cli/nodecmd"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
)

// invertByte damages the byte at offset of the file at path.
func invertByte(path string, offset uint64) {
	content := testnet.Must(os.ReadFile(path))
	content[offset] ^= 0xff
	testnet.Must(0, os.WriteFile(path, content, 0o600))
}

func requireErrorTexts(t *testing.T, err error, expectedTexts ...string) {
	t.Helper()
	for _, expected := range expectedTexts {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}

func TestExportNamesAllDamagedBlocks(t *testing.T) {
	t.Chdir(t.TempDir())
	b := newHomeBuilder(testchain.New(testnet.New(testnet.Config{UseRealBLS: true})))
	for _, id := range []string{"first-damaged", "intact", "second-damaged", "later", "last"} {
		b.StoreTransfer(id)
	}
	b.writeHome("node")
	path := filepath.Join(nodecmd.GetStoreDirectory("node"), "blocks", "000000000000.journal")
	for _, id := range []string{"first-damaged", "second-damaged"} {
		invertByte(path, uint64(strings.Index(string(testnet.Must(os.ReadFile(path))), id)))
	}
	requireErrorTexts(t, runExport(t, "--height 5 --home node"), "node: 2 blocks are damaged, of the heights 1, 3")
}

func TestExportFailsForDamagedVoteLogsUnlessTheLossIsAccepted(t *testing.T) {
	t.Chdir(t.TempDir())
	b := newHomeBuilder(testchain.New(testnet.New(testnet.Config{UseRealBLS: true})))
	b.StoreTransfer("kept")
	for _, directory := range []string{"first", "second"} {
		b.writeHome(directory)
		slasherDirectory := filepath.Join(directory, home.DataSubdirectory, replica.SlasherDirectory)
		testnet.Must(0, os.MkdirAll(slasherDirectory, 0o700))
		path := filepath.Join(slasherDirectory, "checks.log")
		log := testnet.Must(recordlog.Open(vfs.Default, path, recordlog.Format{Name: "slasher-checks", Version: 1}, nil))
		damaged := testnet.Must(log.Append([]byte("damaged")))
		testnet.Must(log.Append([]byte("intact")))
		testnet.Must(0, log.Close())
		invertByte(path, damaged.End()-1)
	}
	const flags = "--height 1 --home first --other-home second"
	requireErrorTexts(t, runExport(t, flags), "first: checks.log", "second: checks.log", "--lost-votes")
	testnet.Must(0, runExport(t, flags+" --lost-votes"))
}
