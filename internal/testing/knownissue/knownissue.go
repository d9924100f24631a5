// Package knownissue runs the tests of open bugs as expected failures.
package knownissue

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// childVariable holds the name of the test whose body the process runs.
const childVariable = "MARROW_KNOWN_ISSUE_TEST"

// ExpectFailure runs body, which asserts the promised behavior, in a child process.
// It fails t unless body fails with output that matches the regular expression
// failurePattern. title is the bold text of the entry in the README's known issues, or in docs/limits.md.
//
// Call it as the first statement of a test, because the child runs the test again.
func ExpectFailure(t *testing.T, title, failurePattern string, body func(t *testing.T)) {
	t.Helper()
	if os.Getenv(childVariable) == t.Name() {
		body(t)
		return
	}
	var levels []string
	for level := range strings.SplitSeq(t.Name(), "/") {
		levels = append(levels, "^"+regexp.QuoteMeta(level)+"$")
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+strings.Join(levels, "/"))
	command.Env = append(os.Environ(), childVariable+"="+t.Name())
	output, err := command.CombinedOutput()
	if err := checkFailure(err, output, failurePattern); err != nil {
		t.Fatalf("known issue %q: %v", title, err)
	}
	t.Logf("known issue %q failed as expected:\n%s", title, output)
}

// checkFailure returns an error unless the child process failed with output that matches failurePattern.
func checkFailure(exitError error, output []byte, failurePattern string) error {
	if exitError == nil {
		return fmt.Errorf("the test did not fail: if the bug is fixed, remove ExpectFailure and the README entry\n%s", output)
	}
	if !regexp.MustCompile(failurePattern).Match(output) {
		return fmt.Errorf("the test failed (%w), but its output does not match %q:\n%s", exitError, failurePattern, output)
	}
	return nil
}
