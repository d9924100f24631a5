package node

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestRestoreOverExistingFilesIsDetected(t *testing.T) {
	// The delay exceeds the resolution of file times.
	const writeWatermarks = "sleep 0.02; echo version >> data/watermarks"
	for name, test := range map[string]struct {
		script           string
		expectedIsCopied bool
	}{
		"no restore":                  {"true", false},
		"renamed directory":           {"mv data moved; mv moved data", false},
		"new directory":               {"rm -r data; cp -a backup data", true},
		"overwrite with times":        {"cp -a backup/. data", true},
		"overwrite without times":     {"cp -r backup/. data", true},
		"overwrite of the watermarks": {"cp -a backup/watermarks data", true}, // As by rsync -a --inplace
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := &home.Home{Directory: t.TempDir()}
			runScript := func(script string) { runScriptInHome(t, h, script) }
			runScript("mkdir data")
			for range 2 { // The second iteration begins with the recovery from the first restore.
				runScript(writeWatermarks)
				if err := StoreDataIdentity(vfs.Default, h); err != nil {
					t.Fatal(err)
				}
				runScript("rm -rf backup; cp -a data backup; " + writeWatermarks + "; " + test.script)
				for startIndex := range 2 {
					if isCopied, err := detectCopiedData(vfs.Default, h); err != nil || isCopied != test.expectedIsCopied {
						t.Fatalf("start %d: isCopied is %t with error %v, expected %t", startIndex, isCopied, err, test.expectedIsCopied)
					}
					runScript(writeWatermarks)
				}
			}
		})
	}
}

func runScriptInHome(t *testing.T, h *home.Home, script string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "sh", "-ec", script)
	command.Dir, command.Stderr = h.Directory, os.Stderr
	if err := command.Run(); err != nil {
		t.Fatalf("script %q: %v", script, err)
	}
}

// dataFixture writes a data directory as a running validator does.
type dataFixture struct {
	identityRecorder
	t          *testing.T
	watermarks *blockstore.StateFile
}

func newDataFixture(t *testing.T) *dataFixture {
	f := &dataFixture{t: t, identityRecorder: identityRecorder{fs: vfs.Default, home: &home.Home{Directory: t.TempDir()}}}
	var err error
	if f.watermarks, _, err = blockstore.OpenStateFile(f.fs, locateDataFile(f.home, replica.WatermarksFile)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { testnet.Must(0, f.watermarks.Close()) })
	return f
}

func (f *dataFixture) saveWatermarks() (sequence uint64) {
	testnet.Must(0, f.watermarks.Save([]byte("record")))
	return f.watermarks.GetSequence()
}

// runScript adds delays that exceed the resolution of file times.
func (f *dataFixture) runScript(script string) {
	runScriptInHome(f.t, f.home, "sleep 0.02; "+script+"; sleep 0.02")
}

// requireDetection checks two starts, with a write of the watermarks after delay between them.
func (f *dataFixture) requireDetection(expectedIsCopied bool, delay time.Duration) {
	for startIndex := range 2 {
		if isCopied := testnet.Must(detectCopiedData(f.fs, f.home)); isCopied != expectedIsCopied {
			f.t.Fatalf("start %d: isCopied is %t, expected %t", startIndex, isCopied, expectedIsCopied)
		}
		if startIndex == 0 {
			time.Sleep(delay)
			f.runScript("echo version >> data/watermarks")
		}
	}
}

// requireDetectionAroundBlock runs scriptBeforeBlock while the validator runs, and scriptAfterBlock after its last block.
func requireDetectionAroundBlock(t *testing.T, scriptBeforeBlock, scriptAfterBlock string, expectedIsCopied bool) {
	f := newDataFixture(t)
	testnet.Must(0, f.storeIdentity(f.saveWatermarks()))
	f.runScript("cp -a data backup")
	sequence := f.saveWatermarks()
	f.runScript(scriptBeforeBlock)
	testnet.Must(0, f.renewIdentity(sequence))
	f.runScript(scriptAfterBlock)
	f.requireDetection(expectedIsCopied, 0)
}

const changeOwner = "chown -R $(id -u) data"

func TestActiveValidatorTellsNewPermissionsFromARestore(t *testing.T) {
	if !writeSequenceAttribute(t.TempDir(), 1) {
		t.Skip("the temporary directory has no extended attributes")
	}
	for name, test := range map[string]struct {
		scriptBeforeBlock, scriptAfterBlock string
		expectedIsCopied                    bool
	}{
		"chown":                        {changeOwner, "true", false},
		"chmod and hard links":         {"chmod -R u+rw data; cp -al data links", "true", false},
		"content of the watermarks":    {"true", "cp backup/watermarks data", true},
		"restore after a chown":        {changeOwner, "cp -a backup/. data", true},
		"overwrite while running":      {"cp -a backup/. data", "true", true},
		"overwrite that spans a block": {"cp backup/overwrite-marker data", "cp backup/watermarks data", true},
		"replacement while running":    {"cp -a data copy; rm -r data; mv copy data", "true", true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireDetectionAroundBlock(t, test.scriptBeforeBlock, test.scriptAfterBlock, test.expectedIsCopied)
		})
	}
}

func TestChownAfterTheLastBlockIsNoCopy(t *testing.T) {
	knownissue.ExpectFailure(t, "A rebooted quorum waits for the other validators.", "isCopied is true", func(t *testing.T) {
		requireDetectionAroundBlock(t, "true", changeOwner, false)
	})
}

func requireDetectionWithoutIdentity(t *testing.T, script string, expectedIsCopied bool) {
	const runDuration = maxCopyDuration + 50*time.Millisecond
	f := newDataFixture(t)
	f.saveWatermarks()
	f.runScript("mkdir -p data/blocks/blocks; cd data/blocks/blocks; echo content > temporary; sleep 0.02; mv temporary checkpoint")
	time.Sleep(runDuration)
	f.saveWatermarks()
	f.runScript("cp -a data backup; " + script)
	f.requireDetection(expectedIsCopied, runDuration)
}

func TestRestoreOfDataWithoutAnIdentityIsDetected(t *testing.T) {
	for script, expectedIsCopied := range map[string]bool{
		"true": false, "rm -r data; cp -a backup data": true, "rm -r data; cp -r backup data": true,
		"cp -a backup/. data": true, "cp -r backup/. data": true,
	} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			requireDetectionWithoutIdentity(t, script, expectedIsCopied)
		})
	}
}

func TestPartialOverwriteOfDataWithoutAnIdentityIsDetected(t *testing.T) {
	knownissue.ExpectFailure(t, "Restored founders that no later validator reaches can fork the ledger.", "isCopied is false", func(t *testing.T) {
		requireDetectionWithoutIdentity(t, "cp backup/watermarks data", true)
	})
}
