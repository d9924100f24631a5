package batchsha

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
)

// checkDigests hashes one random message per element of sizes.
func checkDigests(t *testing.T, hasher *Hasher, sizes []int) {
	random := rand.NewChaCha8([32]byte{})
	expected := [][32]byte{{1}}
	for _, sizeBytes := range sizes {
		message := make([]byte, sizeBytes)
		_, _ = random.Read(message)
		hasher.Add(func(buffer []byte) []byte { return append(buffer, message...) })
		expected = append(expected, sha256.Sum256(message))
	}
	digests := hasher.AppendDigests([][32]byte{{1}})
	if len(digests) != len(expected) || hasher.Len() != 0 {
		t.Fatalf("got %d digests and %d queued messages, expected %d and 0", len(digests), hasher.Len(), len(expected))
	}
	for index, digest := range digests {
		if digest != expected[index] {
			t.Fatalf("digest %d for sizes %v is %x, expected %x", index, sizes, digest, expected[index])
		}
	}
}

func TestDigestsMatchStandardLibrary(t *testing.T) {
	var hasher Hasher
	for firstSize := range 200 {
		var sizes []int
		for index := range firstSize % (3 * LaneCount) {
			sizes = append(sizes, (firstSize+37*index)%260)
		}
		checkDigests(t, &hasher, sizes)
		checkDigests(t, &hasher, append(sizes, 4096))
	}
}

func FuzzDigests(f *testing.F) {
	f.Add([]byte{0, 1, 55, 56, 63, 64, 65, 119, 120, 255})
	f.Fuzz(func(t *testing.T, encodedSizes []byte) {
		var sizes []int
		for _, sizeBytes := range encodedSizes {
			sizes = append(sizes, int(sizeBytes))
		}
		checkDigests(t, new(Hasher), sizes)
	})
}

func BenchmarkHash(b *testing.B) {
	for _, sizeBytes := range []int{40, 100, 4096} {
		message := make([]byte, sizeBytes)
		b.Run(fmt.Sprintf("standard/bytes=%d", sizeBytes), func(b *testing.B) {
			for b.Loop() {
				sha256.Sum256(message)
			}
		})
		b.Run(fmt.Sprintf("batch/bytes=%d", sizeBytes), func(b *testing.B) {
			var hasher Hasher
			var digests [][32]byte
			for b.Loop() {
				if hasher.Add(func(buffer []byte) []byte { return append(buffer, message...) }); hasher.Len() == LaneCount {
					digests = hasher.AppendDigests(digests[:0])
				}
			}
		})
	}
}
