// Package mutants shows that the tests depend on the checks and rules that they are
// for. A mutant is a patch that removes one check, with the test that must then fail.
// The mutants are listed in tables/*.toml, one file per area.
//
//	go test ./internal/testing/mutants                                  # the patches apply
//	go test ./internal/testing/mutants -mutants                         # each test fails under its patch
//	go test ./internal/testing/mutants -mutants -run TestMutants/types  # one table
package mutants

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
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

// WritePatchedFiles writes patched copies of the files under the absolute moduleRoot to
// outputDirectory, and returns their paths by the paths of the originals.
func (m *Mutant) WritePatchedFiles(moduleRoot, outputDirectory string) (Overlay, error) {
	replacements := Overlay{}
	for index, patch := range append([]Patch{m.Patch}, m.ExtraPatches...) {
		path := filepath.Join(moduleRoot, patch.File)
		inputPath, isPatched := replacements[path]
		if !isPatched {
			inputPath = path
		}
		source, err := os.ReadFile(inputPath)
		if err != nil {
			return nil, err
		}
		if count := strings.Count(string(source), patch.Original); count != 1 {
			return nil, fmt.Errorf("%s has %d occurrences of %q, expected 1", patch.File, count, patch.Original)
		}
		replacements[path] = filepath.Join(outputDirectory, fmt.Sprint(index, ".go"))
		patched := strings.Replace(string(source), patch.Original, patch.Replacement, 1)
		if err := os.WriteFile(replacements[path], []byte(patched), 0o600); err != nil {
			return nil, err
		}
	}
	return replacements, nil
}

// Overlay has the path of each replacement file, by the path of its original.
type Overlay map[string]string

var testFunctionPattern = regexp.MustCompile(`(?m)^func ((?:Test|Benchmark|Fuzz)\w*)\(\w+ \*testing\.[TBF]\)`)

// OmitOtherTests gives each test function in packageDirectory except keptFunction the blank name. The compiler then
// generates no code for it, but still counts its imports as used. The copies are written to outputDirectory.
func (o Overlay) OmitOtherTests(packageDirectory, keptFunction, outputDirectory string) error {
	paths, err := filepath.Glob(filepath.Join(packageDirectory, "*_test.go"))
	if err != nil {
		return err
	}
	for _, path := range paths {
		source, err := os.ReadFile(cmp.Or(o[path], path))
		if err != nil {
			return err
		}
		source = testFunctionPattern.ReplaceAllFunc(source, func(declaration []byte) []byte {
			if name := testFunctionPattern.FindSubmatch(declaration)[1]; string(name) != keptFunction {
				return bytes.Replace(declaration, name, []byte("_"), 1)
			}
			return declaration
		})
		o[path] = filepath.Join(outputDirectory, filepath.Base(path))
		if err := os.WriteFile(o[path], source, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// WriteFile writes the file that `go test -overlay` takes to path.
func (o Overlay) WriteFile(path string) error {
	content, err := json.Marshal(map[string]Overlay{"Replace": o})
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o600)
}
