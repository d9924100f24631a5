package mutants

import (
	"cmp"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var runsMutants = flag.Bool("mutants", false, "compile each mutant and run its test")

// compilerFlags save CPU time, most of which compiles mutants. The mutants already run in parallel.
const compilerFlags = "-gcflags=marlowe.example/marrow/...=-dwarf=false -c=1"

// TestMutants checks that each patch applies and that its test exists. With -mutants
// it also checks that the test fails under the patch.
func TestMutants(t *testing.T) {
	moduleRoot, err := filepath.Abs("../../..")
	if err != nil {
		t.Fatal(err)
	}
	tablePaths, _ := filepath.Glob("tables/*.toml")
	if len(tablePaths) == 0 {
		t.Fatal("tables/ has no TOML file")
	}
	for _, tablePath := range tablePaths {
		t.Run(strings.TrimSuffix(filepath.Base(tablePath), ".toml"), func(t *testing.T) {
			t.Parallel()
			table, err := ReadTable(tablePath)
			if err != nil {
				t.Fatal(err)
			}
			for _, mutant := range table {
				t.Run(mutant.Name, func(t *testing.T) { checkMutant(t, moduleRoot, &mutant) })
			}
		})
	}
}

func checkMutant(t *testing.T, moduleRoot string, mutant *Mutant) {
	t.Parallel()
	outputDirectory := t.TempDir()
	overlay, err := mutant.WritePatchedFiles(moduleRoot, outputDirectory)
	if err != nil {
		t.Fatalf("%v; update the mutant", err)
	}
	packageDirectory := filepath.Join(moduleRoot, mutant.Package)
	function, _, _ := strings.Cut(mutant.Test, "/")
	if !hasTestFunction(packageDirectory, function) {
		t.Fatalf("package %s has no function %s; update the mutant", mutant.Package, function)
	}
	if !*runsMutants {
		return
	}
	overlayPath := filepath.Join(outputDirectory, "overlay.json")
	if err := cmp.Or(overlay.OmitOtherTests(packageDirectory, function, outputDirectory), overlay.WriteFile(overlayPath)); err != nil {
		t.Fatal(err)
	}
	pattern := "^" + strings.ReplaceAll(mutant.Test, "/", "$/^") + "$"
	arguments := []string{
		"test", "-overlay", overlayPath, compilerFlags, "-vet=off", "-count=1", "-failfast", "-timeout=5m", "-run", pattern, ".",
	}
	command := exec.CommandContext(t.Context(), "go", append(arguments, mutant.Arguments...)...)
	command.Dir = packageDirectory
	output, _ := command.CombinedOutput()
	// The exit code is not enough, because a compilation error also sets it.
	for _, expected := range []string{"--- FAIL: " + function, mutant.Expected} {
		if !strings.Contains(string(output), expected) {
			t.Fatalf("the output of %s lacks %q:\n%.4000s", mutant.Test, expected, output)
		}
	}
}

func hasTestFunction(packageDirectory, function string) bool {
	paths, _ := filepath.Glob(filepath.Join(packageDirectory, "*_test.go"))
	return slices.ContainsFunc(paths, func(path string) bool {
		source, err := os.ReadFile(path)
		return err == nil && strings.Contains(string(source), "\nfunc "+function+"(")
	})
}
