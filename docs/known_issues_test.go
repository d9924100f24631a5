package docs

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
)

var (
	titlePattern = regexp.MustCompile(`(?m)^(?:- )?\*\*(.+?)\*\*`)
	// The title is a string, or the name of a constant.
	callPattern     = regexp.MustCompile(`knownissue\.ExpectFailure\(\s*\w+,\s*(?:"([^"]+)"|(\w+))`)
	constantPattern = regexp.MustCompile(`(\w+)\s*:?=\s*"([^"]+)"`)
)

func normalizeTitle(title string) string {
	return strings.TrimRight(strings.ReplaceAll(title, "`", ""), ".")
}

// findExpectedFailures maps the title of each call of knownissue.ExpectFailure to its file.
func findExpectedFailures() map[string]string {
	pathsByTitle := map[string]string{}
	testnet.Must(0, filepath.WalkDir("..", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if entry.IsDir() && (entry.Name() == "node_modules" || entry.Name() == ".git") {
			return fs.SkipDir
		} else if !strings.HasSuffix(path, "_test.go") {
			return nil
		}
		source := string(testnet.Must(os.ReadFile(path)))
		for _, call := range callPattern.FindAllStringSubmatchIndex(source, -1) {
			if call[2] >= 0 {
				pathsByTitle[normalizeTitle(source[call[2]:call[3]])] = path
			} else {
				pathsByTitle[normalizeTitle(resolveConstant(source[call[4]:call[5]], path, source[:call[0]]))] = path
			}
		}
		return nil
	}))
	return pathsByTitle
}

// resolveConstant returns the last value of name in precedingSource, or else its value in the package of path.
func resolveConstant(name, path, precedingSource string) (value string) {
	var sources []string
	for _, other := range testnet.Must(filepath.Glob(filepath.Join(filepath.Dir(path), "*_test.go"))) {
		sources = append(sources, string(testnet.Must(os.ReadFile(other))))
	}
	for _, source := range append(sources, precedingSource) {
		for _, match := range constantPattern.FindAllStringSubmatch(source, -1) {
			if match[1] == name {
				value = match[2]
			}
		}
	}
	return value
}

func TestKnownIssuesAndLimitsMatchTheExpectedFailures(t *testing.T) {
	pathsByTitle, isListed := findExpectedFailures(), map[string]bool{}
	for _, page := range []string{"../README.md", "limits.md"} {
		for _, match := range titlePattern.FindAllStringSubmatch(readProse(page), -1) {
			title := normalizeTitle(match[1])
			if isListed[title] = true; pathsByTitle[title] == "" {
				t.Errorf("%s has the bold title %q, which no call of knownissue.ExpectFailure has", page, title)
			}
		}
	}
	for title, path := range pathsByTitle {
		if !isListed[title] {
			t.Errorf("%s expects the failure %q, which is no bold title of README.md or docs/limits.md", path, title)
		}
	}
}
