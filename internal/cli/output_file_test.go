package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/testing/testnet"
)

// createLink returns the path of a new symbolic link to target.
func createLink(t *testing.T, target string) string {
	path := filepath.Join(t.TempDir(), "link")
	return testnet.Must(path, os.Symlink(target, path))
}

func TestOutputIsWrittenAtAnyWritablePath(t *testing.T) {
	for name, createPath := range map[string]func(t *testing.T, directory string) string{
		"longest name": func(_ *testing.T, directory string) string {
			return filepath.Join(directory, strings.Repeat("n", 255))
		},
		"dangling link": func(t *testing.T, directory string) string {
			return createLink(t, filepath.Join(directory, "target"))
		},
		"file in a read-only directory": func(t *testing.T, directory string) string {
			path := filepath.Join(directory, "output")
			testnet.Must(0, os.WriteFile(path, nil, 0o600))
			t.Cleanup(func() { testnet.Must(0, os.Chmod(directory, 0o700)) })
			return testnet.Must(path, os.Chmod(directory, 0o500))
		},
		// No user can create a file in that directory.
		"file descriptor": func(t *testing.T, directory string) string {
			file := testnet.Must(os.Create(filepath.Join(directory, "output")))
			t.Cleanup(func() { testnet.Must(0, file.Close()) })
			return fmt.Sprint("/dev/fd/", file.Fd())
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, flags := newPayingFixture(t)
			for commandLine, expected := range map[string]string{
				"pay " + f.writeFile(formatRow("inv-1", "")) + flags +
					" --results ": "settled,",
				"transfer --id fee --to member-1 --amount 1 --key " + f.writeKey(f.network.MemberKeys[0]) +
					" --receipt ": `"settled"`,
			} {
				path := createPath(t, t.TempDir())
				for range 2 {
					f.runCommand(app.ExitSuccess, commandLine+path)
					if content := string(testnet.Must(os.ReadFile(path))); strings.Count(content, expected) != 1 {
						t.Errorf("%s has %q, expected %s once", path, content, expected)
					}
				}
			}
		})
	}
}

func TestUnwritableOutputSendsNothing(t *testing.T) {
	f, flags := newPayingFixture(t)
	directory, keyPath := t.TempDir(), f.writeKey(f.network.MemberKeys[0])
	absentPath := filepath.Join(directory, "absent", "output")
	for _, path := range []string{
		directory, absentPath, createLink(t, absentPath), createLink(t, "link"),
		filepath.Join(directory, strings.Repeat("n", 256)), keyPath,
	} {
		f.requireOutput(app.ExitUsage, "pay "+f.writeFile(formatRow("inv-1", ""))+flags+" --results "+path,
			"pass another path with --results")
		f.requireOutput(app.ExitUsage, "transfer --to member-1 --amount 1 --key "+keyPath+" --receipt "+path,
			"pass another path with --receipt")
	}
	f.requirePaidAmount(0)
}
