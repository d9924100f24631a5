package home

import (
	"os"
	"path/filepath"
	"testing"
)

func TestReadTextHonorsByteOrderMarkAndLimit(t *testing.T) {
	path := filepath.Join(t.TempDir(), "text")
	// Invalid UTF-8 must reach the parser, which refuses it.
	for content, expected := range map[string]string{"": "", "a": "a", "\xef\xbb\xbfa\xfc": "a\xfc", "\xff\xfea\x00\xfc\x00": "aü"} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if actual, err := readText(path); err != nil || string(actual) != expected {
			t.Errorf("%q is read as %q with error %v, expected %q", content, actual, err, expected)
		}
	}
	if err := os.Truncate(path, MaxFileBytes+1); err != nil {
		t.Fatal(err)
	}
	if _, err := readText(path); err == nil {
		t.Error("a file above MaxFileBytes was read")
	}
}
