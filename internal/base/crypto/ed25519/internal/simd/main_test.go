package simd

import (
	"flag"
	"os"
	"testing"
)

// TestMain repeats the tests with the AVX2 kernels if the processor selects IFMA.
// Fuzzing and benchmarks run once; GODEBUG=cpu.avx512ifma=off selects AVX2 for them.
func TestMain(m *testing.M) {
	exitCode := m.Run()
	if exitCode == 0 && UsesIFMA && flag.Lookup("test.fuzz").Value.String()+flag.Lookup("test.bench").Value.String() == "" {
		UsesIFMA = false
		exitCode = m.Run()
	}
	os.Exit(exitCode)
}
