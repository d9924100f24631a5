package simd

import (
	"crypto/sha512"
	"math/rand/v2"
	"testing"
)

func TestHasherMatchesStandardLibraryAtEveryLength(t *testing.T) {
	requireSupport(t)
	const maxLength = 5 * sha512.BlockSize
	random := rand.NewChaCha8([32]byte{})
	var hasher Hasher
	for iteration := range maxLength * MaxHashedMessages {
		var actual, expected [MaxHashedMessages][sha512.Size]byte
		var digests [MaxHashedMessages]*[sha512.Size]byte
		hasher.Reset()
		for lane := range 1 + iteration/maxLength {
			message := make([]byte, (iteration+lane*77)%maxLength)
			_, _ = random.Read(message)
			hasher.Add(message[:len(message)/2], message[len(message)/2:])
			digests[lane], expected[lane] = &actual[lane], sha512.Sum512(message)
		}
		if hasher.Sum(&digests); actual != expected {
			t.Fatalf("iteration %d: digests = %x, expected %x", iteration, actual, expected)
		}
	}
}
