package ed25519

import (
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

const (
	// maxExpandedKeys bounds the cache of decoded keys to about 7 MB.
	maxExpandedKeys = 2 * maxPendingKeys
	// maxPendingTerms bounds the work left for finish. Each multiplication by the library has a fixed cost
	// of about 500 terms, so a smaller value costs throughput.
	maxPendingTerms = 2048
)

var expandedKeys = mustSucceed(lru.New[PublicKey, *curve.ExpandedEdwardsPoint](maxExpandedKeys))

// portableBackend uses the arithmetic of curve25519-voi and runs on every processor.
type portableBackend struct{}

func (portableBackend) getMinCombinedEntries() int { return 4 }

func (portableBackend) newPointSum() pointSum {
	sum := &portableSum{}
	sum.total.Identity()
	return sum
}

func (portableBackend) appendInvalid(invalid []int, entries []entry, firstIndex int) []int {
	for index := range entries {
		if !verifyEntry(&entries[index]) {
			invalid = append(invalid, firstIndex+index)
		}
	}
	return invalid
}

func verifyEntry(e *entry) bool {
	var r, difference curve.EdwardsPoint
	key := expandKey(e.key)
	if key == nil || !e.hasCanonicalS() || !decodePoint(&r, e.r) {
		return false
	}
	var h, s scalar.Scalar
	mustSucceed(h.SetBytesModOrderWide(e.digest[:]))
	mustSucceed(s.SetBits(e.s[:]))
	return difference.ExpandedTripleScalarMulBasepointVartime(h.Neg(&h), key, &s, &r).IsSmallOrder()
}

// decodePoint sets point and reports whether encoding, which need not be canonical, is on the curve.
func decodePoint(point *curve.EdwardsPoint, encoding [32]byte) bool {
	_, err := point.SetCompressedY((*curve.CompressedEdwardsY)(&encoding))
	return err == nil
}

// expandKey returns the decoded key through the cache, or nil if key is not a point.
func expandKey(key PublicKey) *curve.ExpandedEdwardsPoint {
	if expanded, found := expandedKeys.Get(key); found {
		return expanded
	}
	var point curve.EdwardsPoint
	if !decodePoint(&point, key) {
		return nil
	}
	expanded := curve.NewExpandedEdwardsPoint(&point)
	expandedKeys.Add(key, expanded)
	return expanded
}

// portableSum is total plus the pending terms.
type portableSum struct {
	total   curve.EdwardsPoint
	pending []portableTerm
}

type portableTerm struct {
	point  curve.EdwardsPoint
	scalar scalar.Scalar
}

func (sum *portableSum) addPoints(encodings, scalars [][32]byte) bool {
	for index, encoding := range encodings {
		if !decodePoint(sum.appendTerm(&scalars[index]), encoding) {
			return false
		}
	}
	if len(sum.pending) >= maxPendingTerms {
		sum.multiplyPending()
	}
	return true
}

func (sum *portableSum) addKeys(encodings, scalars [][32]byte) bool {
	for index, encoding := range encodings {
		key := expandKey(encoding)
		if key == nil {
			return false
		}
		sum.appendTerm(&scalars[index]).SetExpanded(key)
	}
	return true
}

func (*portableSum) prepareKey(key PublicKey) { expandKey(key) }

func (sum *portableSum) finish() bool {
	sum.multiplyPending()
	return sum.total.IsSmallOrder()
}

// appendTerm appends a pending term and returns its point for the caller to set.
func (sum *portableSum) appendTerm(multiplier *[32]byte) *curve.EdwardsPoint {
	sum.pending = append(sum.pending, portableTerm{})
	term := &sum.pending[len(sum.pending)-1]
	mustSucceed(term.scalar.SetBits(multiplier[:]))
	return &term.point
}

func (sum *portableSum) multiplyPending() {
	points := make([]*curve.EdwardsPoint, len(sum.pending))
	scalars := make([]*scalar.Scalar, len(sum.pending))
	for index := range sum.pending {
		points[index], scalars[index] = &sum.pending[index].point, &sum.pending[index].scalar
	}
	var product curve.EdwardsPoint
	sum.total.Add(&sum.total, product.MultiscalarMulVartime(scalars, points))
	sum.pending = sum.pending[:0]
}
