// Package docs checks the manual.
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
	codePattern        = regexp.MustCompile("(?s)```.*?```")
	linkPattern        = regexp.MustCompile(`\]\(([^:()\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

func readProse(path string) string {
	return codePattern.ReplaceAllString(string(testnet.Must(os.ReadFile(path))), "")
}

func hasAnchor(path, anchor string) bool {
	for _, match := range headingPattern.FindAllStringSubmatch(readProse(path), -1) {
		if strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-") == anchor {
			return true
		}
	}
	return false
}

func checkLinks(t *testing.T, page string) {
	for _, match := range linkPattern.FindAllStringSubmatch(readProse(page), -1) {
		relativePath, anchor, _ := strings.Cut(match[1], "#")
		target := page
		if relativePath != "" {
			target = filepath.Join(filepath.Dir(page), relativePath)
		}
		if _, err := os.Stat(target); err != nil || (anchor != "" && !hasAnchor(target, anchor)) {
			t.Errorf("%s links to %s, which does not exist", page, match[1])
		}
	}
}

// A journal entry describes the tree of its time, so only the journal's index is checked.
func TestLinksResolve(t *testing.T) {
	checkLinks(t, "../journal/README.md")
	testnet.Must(0, filepath.WalkDir("..", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && (entry.Name() == "journal" || entry.Name() == "node_modules" || entry.Name() == ".git") && entry.IsDir() {
			return fs.SkipDir
		}
		if filepath.Ext(path) == ".md" {
			checkLinks(t, path)
		}
		return err
	}))
}
