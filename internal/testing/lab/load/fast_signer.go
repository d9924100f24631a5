package load

import (
	"crypto/rand"
	"crypto/sha512"
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"marlowe.example/marrow/types"
)

// noncesPerInversion share the field inversion that encodes their points.
const noncesPerInversion = 256

// fastSigner makes valid and distinct Ed25519 signatures in a tenth of the usual time. They cost a
// verifier the same as any others.
//
// Its nonces form an arithmetic progression, so a few signatures REVEAL THE PRIVATE KEY. It must
// get only the keys of test networks.
type fastSigner struct {
	secret    *edwards25519.Scalar
	publicKey types.PublicKey
	prefix    []byte
}

// nonceSource yields the nonces r, r+d, r+2d and so on. Each point costs one addition.
type nonceSource struct {
	scalar, scalarStep edwards25519.Scalar
	// point belongs to the nonce after those in encodings.
	point, pointStep edwards25519.Point
	encodings        [noncesPerInversion][32]byte
	usedCount        int
	message          []byte
}

var nonceSources = sync.Pool{New: func() any {
	source := &nonceSource{scalar: *drawScalar(), scalarStep: *drawScalar(), usedCount: noncesPerInversion}
	source.point.ScalarBaseMult(&source.scalar)
	source.pointStep.ScalarBaseMult(&source.scalarStep)
	return source
}}

func drawScalar() *edwards25519.Scalar {
	return hashToScalar(new(edwards25519.Scalar), []byte(rand.Text()))
}

func hashToScalar(result *edwards25519.Scalar, message []byte) *edwards25519.Scalar {
	digest := sha512.Sum512(message)
	_, _ = result.SetUniformBytes(digest[:]) // Only another length fails.
	return result
}

func newFastSigner(key *types.PrivateKey, genesisHash types.Hash) *fastSigner {
	seed := key.Seed()
	digest := sha512.Sum512(seed[:])
	secret, _ := new(edwards25519.Scalar).SetBytesWithClamping(digest[:32]) // Only another length fails.
	return &fastSigner{secret: secret, publicKey: key.PublicKey(), prefix: types.BuildSigningPrefix(genesisHash)}
}

// signTransaction sets the Key of transaction, and returns its signed encoding. It is safe for concurrent use.
func (s *fastSigner) signTransaction(transaction *types.Transaction) ([]byte, error) {
	transaction.Key = s.publicKey
	encoded, err := transaction.Encode()
	if err != nil {
		return nil, err
	}
	source := nonceSources.Get().(*nonceSource)
	defer nonceSources.Put(source)
	if source.usedCount == noncesPerInversion {
		source.encodeNextPoints()
	}
	body, point := encoded[:len(encoded)-len(types.Signature{})], source.encodings[source.usedCount][:]
	source.message = append(append(source.message[:0], point...), s.publicKey[:]...)
	source.message = append(append(source.message, s.prefix...), body...)
	var response edwards25519.Scalar
	response.Multiply(hashToScalar(&response, source.message), s.secret).Add(&response, &source.scalar)
	source.scalar.Add(&source.scalar, &source.scalarStep)
	source.usedCount++
	return append(append(body, point...), response.Bytes()...), nil
}

// encodeNextPoints inverts all Z coordinates with one inversion of their product.
func (source *nonceSource) encodeNextPoints() {
	var points [noncesPerInversion]struct{ x, y, z, earlierProduct field.Element }
	product := new(field.Element).One()
	for index := range points {
		x, y, z, _ := source.point.ExtendedCoordinates()
		points[index].x, points[index].y, points[index].z, points[index].earlierProduct = *x, *y, *z, *product
		product.Multiply(product, z)
		source.point.Add(&source.point, &source.pointStep)
	}
	inverse := product.Invert(product)
	for index := len(points) - 1; index >= 0; index-- {
		point, encoding := &points[index], &source.encodings[index]
		inverseZ := new(field.Element).Multiply(inverse, &point.earlierProduct)
		inverse.Multiply(inverse, &point.z)
		copy(encoding[:], point.y.Multiply(&point.y, inverseZ).Bytes())
		encoding[31] |= byte(point.x.Multiply(&point.x, inverseZ).IsNegative() << 7)
	}
	source.usedCount = 0
}
