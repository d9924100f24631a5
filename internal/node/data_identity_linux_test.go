package node

import (
	"os"
	"os/exec"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/node/home"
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
			runScript := func(script string) {
				command := exec.CommandContext(t.Context(), "sh", "-ec", script)
				command.Dir, command.Stderr = h.Directory, os.Stderr
				if err := command.Run(); err != nil {
					t.Fatalf("script %q: %v", script, err)
				}
			}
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
