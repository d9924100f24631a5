package ed25519

import (
	standard "crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"
)

// getWorkload returns one full block of signatures by 1,000 keys with Zipf skew.
var getWorkload = sync.OnceValue(func() []signedMessage {
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.01, 4, 999)
	return signMessages(120_000, func(int) int { return int(zipf.Uint64()) })
})

// selectWindow returns different signatures in each iteration, so that they are not in the CPU's caches.
func selectWindow(workload []signedMessage, iteration, size int) []signedMessage {
	return workload[iteration%(len(workload)/size)*size:][:size]
}

func reportTimePerSignature(b *testing.B, size int) {
	b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*size), "µs/signature")
}

func BenchmarkStream(b *testing.B) {
	workload := getWorkload()
	for _, size := range []int{1, 1000, 8000, 40_000, 120_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			var verifyDuration time.Duration
			for iteration := 0; b.Loop(); iteration++ {
				stream := fillStream(selectWindow(workload, iteration, size), 400)
				start := time.Now()
				if !stream.Verify() {
					b.Fatal("Verify rejected valid signatures")
				}
				verifyDuration += time.Since(start)
			}
			reportTimePerSignature(b, size)
			b.ReportMetric(verifyDuration.Seconds()*1e3/float64(b.N), "ms/Verify")
		})
	}
}

func runBatchBenchmark(b *testing.B, workload []signedMessage, size, invalidCount int) {
	batch := NewBatch()
	for iteration := 0; b.Loop(); iteration++ {
		fillBatch(batch, selectWindow(workload, iteration, size))
		if invalid := batch.FindInvalid(); len(invalid) != invalidCount {
			b.Fatalf("FindInvalid returned %d indexes, expected %d", len(invalid), invalidCount)
		}
	}
	reportTimePerSignature(b, size)
}

func BenchmarkBatch(b *testing.B) {
	workload := getWorkload()
	for _, size := range []int{1, 2, 4, 8, 16, 50, 200, 400, 1000, 4000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) { runBatchBenchmark(b, workload, size, 0) })
	}
}

func BenchmarkInvalidBatch(b *testing.B) {
	const size = 4000
	for _, invalidCount := range []int{1, size} {
		workload := slices.Clone(getWorkload()[:size])
		for index := range invalidCount {
			workload[index].message = []byte("altered")
		}
		b.Run(fmt.Sprint(invalidCount), func(b *testing.B) { runBatchBenchmark(b, workload, size, invalidCount) })
	}
}

// BenchmarkInvalidUncachedBatch is the worst case: every signature is invalid and every key misses the cache.
func BenchmarkInvalidUncachedBatch(b *testing.B) {
	workload := signMessages(12_000, func(index int) int { return index })
	for index := range workload {
		workload[index].message = []byte("altered")
	}
	for _, size := range []int{1, 4000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) { runBatchBenchmark(b, workload, size, size) })
	}
}

func BenchmarkSingle(b *testing.B) {
	private := deriveKey(0)
	standardPrivate, key := private.Standard(), private.PublicKey()
	message := make([]byte, 150)
	signature := private.SignMessage(message)
	for name, operation := range map[string]func(){
		"Sign":           func() { private.SignMessage(message) },
		"StandardSign":   func() { standard.Sign(standardPrivate, message) },
		"Verify":         func() { Verify(key, message, signature) },
		"StandardVerify": func() { standard.Verify(key[:], message, signature[:]) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
		})
	}
}
