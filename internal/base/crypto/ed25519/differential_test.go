package ed25519

import (
	"bytes"
	"crypto/sha512"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"marlowe.example/marrow/internal/base/crypto/ed25519/internal/simd"
)

// runOnEachBackend runs test on every backend and instruction set that this processor supports.
func runOnEachBackend(t *testing.T, test func(t *testing.T)) {
	selected, hasIFMA := activeBackend, simd.UsesIFMA
	defer func() { activeBackend, simd.UsesIFMA = selected, hasIFMA }()
	if hasIFMA {
		t.Run("IFMA", test)
	}
	if simd.UsesIFMA = false; simd.Supported {
		t.Run("AVX2", test)
	}
	activeBackend = portableBackend{}
	t.Run("portable", test)
}

// findInvalidWithLibrary is the reference for Batch and Stream, with which it shares no code in this module.
func findInvalidWithLibrary(messages []signedMessage) (invalid []int) {
	for index, signed := range messages {
		if !Verify(signed.key, signed.message, signed.signature) {
			invalid = append(invalid, index)
		}
	}
	return invalid
}

// checkVerdicts checks Batch and Stream, and then both algorithms regardless of the size thresholds,
// because Batch hides a combined equation that wrongly fails.
func checkVerdicts(t *testing.T, messages []signedMessage, expected []int) {
	t.Helper()
	batch := NewBatch()
	fillBatch(batch, messages)
	if actual := batch.FindInvalid(); !slices.Equal(actual, expected) || (actual == nil) != (expected == nil) {
		t.Fatalf("FindInvalid of %d signatures = %v, expected %v", len(messages), actual, expected)
	}
	if valid := fillStream(messages, 37).Verify(); valid != (expected == nil) {
		t.Fatalf("Stream.Verify = %t with invalid indexes %v", valid, expected)
	}
	if actual := activeBackend.appendInvalid(nil, batch.list.getEntries(), 0); !slices.Equal(actual, expected) {
		t.Fatalf("appendInvalid of %d signatures = %v, expected %v", len(messages), actual, expected)
	}
	equation := newCombinedEquation()
	equation.addEntries(batch.list.getEntries())
	if valid := equation.finish(); valid != (expected == nil) {
		t.Fatalf("combinedEquation.finish = %t with invalid indexes %v", valid, expected)
	}
}

// generateEdgePoint returns k and an encoding of [k]B plus a torsion point.
// If k is zero, the encoding may be non-canonical.
func generateEdgePoint(random *rand.ChaCha8) (*scalar.Scalar, [32]byte) {
	logarithm := scalar.New()
	if random.Uint64()%2 == 0 {
		mustSucceed(logarithm.SetRandom(random))
	}
	var point curve.EdwardsPoint
	point.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, logarithm)
	point.Add(&point, curve.EIGHT_TORSION[random.Uint64()%8])
	encoding := [32]byte(*curve.NewCompressedEdwardsY().SetEdwardsPoint(&point))

	// The alias has y+p in place of y, the opposite sign bit, or both; it is used if it names the same point.
	alias := encoding
	if random.Uint64()%2 == 0 {
		alias = [32]byte(bytes.Repeat([]byte{0xff}, 32))
		alias[0] = 0xed + encoding[0]
	}
	alias[31] ^= byte(random.Uint64()) & 0x80
	var decoded curve.EdwardsPoint
	if decodePoint(&decoded, alias) && decoded.Equal(&point) == 1 {
		return logarithm, alias
	}
	return logarithm, encoding
}

// generateEdgeSignature returns a signature that is valid under ZIP-215 but that no honest signer produces.
func generateEdgeSignature(random *rand.ChaCha8) signedMessage {
	secret, key := generateEdgePoint(random)
	nonce, r := generateEdgePoint(random)
	message := make([]byte, random.Uint64()%1200)
	mustSucceed(random.Read(message))
	digest := sha512.Sum512(slices.Concat(r[:], key[:], message))
	s := mustSucceed(scalar.NewFromBytesModOrderWide(digest[:]))
	s.Add(s.Mul(s, secret), nonce)
	return signedMessage{key, Signature(append(r[:], mustSucceed(s.MarshalBinary())...)), message}
}

// notAPoint is an encoding whose y coordinate has no x coordinate on the curve.
var notAPoint = [32]byte{2}

// corruptions each make an honest signature invalid.
var corruptions = []func(signed *signedMessage){
	func(signed *signedMessage) { signed.message = slices.Concat(signed.message, []byte{0}) },
	func(signed *signedMessage) { signed.key[31] ^= 0x80 },
	func(signed *signedMessage) { signed.key = notAPoint },
	func(signed *signedMessage) { signed.signature[31] ^= 0x80 },
	func(signed *signedMessage) { copy(signed.signature[:], notAPoint[:]) },
	func(signed *signedMessage) { signed.signature[32] ^= 1 },
	func(signed *signedMessage) { signed.signature[63] |= 0x80 },
	func(signed *signedMessage) { copy(signed.signature[32:], bytes.Repeat([]byte{0xff}, 32)) },
	addGroupOrderToS,
}

// addGroupOrderToS keeps the group equation true, so that only the range check on S can reject the signature.
func addGroupOrderToS(signed *signedMessage) {
	var sum scalarSum
	sum.addProduct(&[2]uint64{1}, (*[32]byte)(signed.signature[32:]))
	sum.addProduct(&[2]uint64{1}, (*[32]byte)(mustSucceed(scalar.BASEPOINT_ORDER.MarshalBinary())))
	encodeWords(signed.signature[32:], sum[:4])
}

func FuzzEdgeSignaturesAgreeWithLibrary(f *testing.F) {
	for count := range uint8(36) {
		f.Add([]byte{count}, count, count%3)
	}
	f.Add([]byte{}, uint8(255), uint8(255))
	f.Fuzz(func(t *testing.T, seed []byte, count, corruptionCount uint8) {
		random := rand.NewChaCha8(sha512.Sum512_256(seed))
		messages := make([]signedMessage, count)
		for index := range messages {
			messages[index] = generateEdgeSignature(random)
		}
		for range min(count, corruptionCount) {
			corruptions[random.Uint64()%uint64(len(corruptions))](&messages[random.Uint64()%uint64(count)])
		}
		expected := findInvalidWithLibrary(messages)
		if len(expected) > int(corruptionCount) {
			t.Fatalf("the library rejected %v after only %d corruptions", expected, corruptionCount)
		}
		validMessages := slices.Clone(messages)
		for _, index := range slices.Backward(expected) {
			validMessages = slices.Delete(validMessages, index, index+1)
		}
		runOnEachBackend(t, func(t *testing.T) {
			checkVerdicts(t, messages, expected)
			checkVerdicts(t, validMessages, nil)
		})
	})
}

func FuzzEncodingsAgreeWithLibrary(f *testing.F) {
	random := rand.NewChaCha8([32]byte{})
	for range 32 {
		signed := generateEdgeSignature(random)
		f.Add(signed.key[:], signed.signature[:], signed.message)
	}
	f.Fuzz(func(t *testing.T, key, signature, message []byte) {
		messages := []signedMessage{{message: message}}
		copy(messages[0].key[:], key)
		copy(messages[0].signature[:], signature)
		expected := findInvalidWithLibrary(messages)
		runOnEachBackend(t, func(t *testing.T) { checkVerdicts(t, messages, expected) })
	})
}
