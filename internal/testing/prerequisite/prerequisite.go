// Package prerequisite skips the tests that lack a tool, a file or a feature of the machine.
package prerequisite

import (
	"errors"
	"fmt"
	"os"
)

// logVariable names the file that gets one line for each skipped test. .ci/run prints it, and fails for an unexpected reason.
const logVariable = "MARROW_SKIP_LOG"

// Test is the part of testing.TB that Skipf uses. It keeps package testing out of marrow-lab.
type Test interface {
	Helper()
	Name() string
	Fatalf(format string, arguments ...any)
	Skip(arguments ...any)
}

// Skipf records the reason, and skips t.
func Skipf(t Test, format string, arguments ...any) {
	t.Helper()
	reason := fmt.Sprintf(format, arguments...)
	if path := os.Getenv(logVariable); path != "" {
		file, err := os.OpenFile(path, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
		if err == nil {
			_, err = fmt.Fprintf(file, "%s: %s\n", t.Name(), reason)
			err = errors.Join(err, file.Close())
		}
		if err != nil {
			t.Fatalf("record the skip %q in $%s: %v", reason, logVariable, err)
		}
	}
	t.Skip(reason)
}
