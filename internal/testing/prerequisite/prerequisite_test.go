package prerequisite

import (
	"os"
	"path/filepath"
	"testing"
)

func TestEachSkipIsRecorded(t *testing.T) {
	path := filepath.Join(t.TempDir(), "skips")
	t.Setenv(logVariable, path)
	for _, name := range []string{"a", "b"} {
		t.Run(name, func(t *testing.T) {
			Skipf(t, "%s is not installed", name)
			t.Error("Skipf has returned")
		})
	}
	const expected = "TestEachSkipIsRecorded/a: a is not installed\nTestEachSkipIsRecorded/b: b is not installed\n"
	if actual, err := os.ReadFile(path); string(actual) != expected {
		t.Errorf("the log is %q with error %v, expected %q", actual, err, expected)
	}
}
