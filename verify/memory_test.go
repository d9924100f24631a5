package verify_test

import (
	"runtime"
	"strings"
	"testing"

	"marlowe.example/marrow/verify"
)

func TestDocumentOfEmptyElementsIsRefusedInLittleMemory(t *testing.T) {
	const elementCount = 100_000
	for _, prefix := range []string{`{"type":"receipt","eras":[`, `{"type":"receipt","steps":[`, `{"type":"fork_report","branches":[`} {
		for _, element := range []string{"{}", "0", "null", "[]", `{"header":{}}`} {
			data := []byte(prefix + strings.Repeat(element+",", elementCount) + element + "]}")
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			_, err := verify.ParseDocument(data)
			runtime.ReadMemStats(&after)
			if allocatedBytes := after.TotalAlloc - before.TotalAlloc; err == nil || allocatedBytes > 2*uint64(len(data)) {
				t.Fatalf("%s%s...: allocated %d bytes for %d, and the error is %v", prefix, element, allocatedBytes, len(data), err)
			}
		}
	}
}
