// Package mutants shows that the tests depend on the checks and rules that they are
// for. A mutant is a patch that removes one check, with the test that must then fail.
// The mutants are listed in tables/*.toml, one file per area.
//
//	go test ./internal/testing/mutants                                  # the patches apply
//	go test ./internal/testing/mutants -mutants                         # each test fails under its patch
//	go test ./internal/testing/mutants -mutants -run TestMutants/types  # one table
package mutants

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"marlowe.example/marrow/internal/base/tomlfile"
)

// Patch replaces the only occurrence of Original in File, which is relative to the
// module root.
type Patch struct {
	File        string `toml:"file"`
	Original    string `toml:"original"`
	Replacement string `toml:"replacement"`
}

// Mutant is a change of the source code that a test must detect.
type Mutant struct {
	Name string `toml:"name"`
	Patch
	// ExtraPatches are applied after Patch.
	ExtraPatches []Patch `toml:"extra_patch"`
	// Package is the directory of Test, relative to the module root. It defaults to
	// the directory of File.
	Package string `toml:"package"`
	// Test is the name of a test function, optionally followed by "/" and a subtest.
	Test string `toml:"test"`
	// Arguments are passed to the test binary.
	Arguments []string `toml:"arguments"`
	// Expected, unless empty, must occur in the output of the failing test.
	Expected string `toml:"expected"`
}

// ReadTable returns the mutants of the table at path.
func ReadTable(path string) ([]Mutant, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var table struct {
		Mutants []Mutant `toml:"mutant"`
	}
	if err := tomlfile.Decode(content, &table); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for index := range table.Mutants {
		if mutant := &table.Mutants[index]; mutant.Package == "" {
			mutant.Package = filepath.Dir(mutant.File)
		}
	}
	return table.Mutants, nil
}

// WriteOverlay writes patched copies of the files under the absolute moduleRoot to
// outputDirectory, and returns the path of the file that `go test -overlay` takes.
func (m *Mutant) WriteOverlay(moduleRoot, outputDirectory string) (string, error) {
	replacements := map[string]string{}
	for index, patch := range append([]Patch{m.Patch}, m.ExtraPatches...) {
		path := filepath.Join(moduleRoot, patch.File)
		inputPath, isPatched := replacements[path]
		if !isPatched {
			inputPath = path
		}
		source, err := os.ReadFile(inputPath)
		if err != nil {
			return "", err
		}
		if count := strings.Count(string(source), patch.Original); count != 1 {
			return "", fmt.Errorf("%s has %d occurrences of %q, expected 1", patch.File, count, patch.Original)
		}
		replacements[path] = filepath.Join(outputDirectory, fmt.Sprint(index, ".go"))
		patched := strings.Replace(string(source), patch.Original, patch.Replacement, 1)
		if err := os.WriteFile(replacements[path], []byte(patched), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(outputDirectory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}
