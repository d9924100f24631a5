package ledger

import (
	"runtime"
	"slices"

	"marlowe.example/marrow/internal/base/cacheline"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/base/parallel"
	"marlowe.example/marrow/internal/ledger/batchsha"
	"marlowe.example/marrow/types"
)

const (
	// maxEquationCount cores verify more than execution can take.
	maxEquationCount = 8
	// minBytesPerEquation keeps a light load on one equation, because each has its own cost of conclusion.
	minBytesPerEquation = 128 << 10
)

// BatchVerifier checks the signatures of many batches with one equation per core. It reads no state, so it can run
// ahead of execution. Its verdicts do not depend on the number of cores. It is not safe for concurrent use.
type BatchVerifier struct {
	genesisHash types.Hash
	added       []*Batch
	// The first openCount of equations have signatures without a verdict.
	equations []*batchEquation
	openCount int
}

// NewBatchVerifier returns a verifier for the network with genesisHash.
func NewBatchVerifier(genesisHash types.Hash) *BatchVerifier {
	return &BatchVerifier{genesisHash: genesisHash}
}

// Add does most of the work for batches. Their verdict comes from Conclude.
func (v *BatchVerifier) Add(batches ...*Batch) {
	v.added = append(v.added, batches...)
	v.addSignatures(batches)
}

func (v *BatchVerifier) addSignatures(batches []*Batch) {
	workerCount := max(sumBatchBytes(batches)/minBytesPerEquation, 1)
	workerCount = min(workerCount, len(batches), runtime.GOMAXPROCS(0), maxEquationCount)
	for v.openCount = max(v.openCount, workerCount); len(v.equations) < v.openCount; {
		v.equations = append(v.equations, newBatchEquation(v.genesisHash, ed25519.NewStream()))
	}
	parallel.RunTasks(workerCount, len(batches), func(workerIndex, batchIndex int) {
		v.equations[workerIndex].addBatch(batches[batchIndex])
	})
}

// Conclude marks the added batches as verified, except all of a sender with an invalid
// signature or a malformed transaction. Locating each defect would let one node
// multiply the work of every validator.
func (v *BatchVerifier) Conclude() {
	added := v.added
	if v.added = nil; v.concludeEquations(added) {
		return
	}
	bySender := map[types.NodeID][]*Batch{}
	for _, batch := range added {
		bySender[batch.Sender] = append(bySender[batch.Sender], batch)
	}
	for _, batches := range bySender {
		v.addSignatures(batches)
		v.concludeEquations(batches)
	}
}

func (v *BatchVerifier) concludeEquations(batches []*Batch) bool {
	verdicts := make([]bool, v.openCount)
	parallel.RunTasks(v.openCount, v.openCount, func(_, index int) { verdicts[index] = v.equations[index].conclude() })
	if v.openCount = 0; slices.Contains(verdicts, false) {
		return false
	}
	for _, batch := range batches {
		batch.MarkVerified()
	}
	return true
}

// batchEquation gives one verdict on the syntax and the signatures of the batches that one goroutine adds.
type batchEquation struct {
	genesisHash   types.Hash
	signingPrefix []byte
	signatures    *ed25519.Stream
	isMalformed   bool

	// The remaining fields are buffers for one batch. itemEnds has the number of items through each transaction.
	idHasher     batchsha.Hasher
	digests      [][32]byte
	fingerprints []Fingerprint
	itemEnds     []int
	message      []byte
}

func newBatchEquation(genesisHash types.Hash, signatures *ed25519.Stream) *batchEquation {
	prefix := types.BuildSigningPrefix(genesisHash)
	return &batchEquation{genesisHash: genesisHash, signingPrefix: prefix, signatures: signatures}
}

func (q *batchEquation) addBatch(batch *Batch) {
	if q.isMalformed {
		return
	}
	isWellFormed := q.addTransactions(batch.Bytes)
	q.digests = q.idHasher.AppendDigests(q.digests[:0])
	if q.isMalformed = !isWellFormed; q.isMalformed {
		return
	}
	summary := &batchSummary{fingerprints: slices.Clone(q.fingerprints), ids: make([]types.IDDigest, len(q.digests))}
	for index := range q.digests {
		summary.ids[index] = types.IDDigest(q.digests[index][:])
	}
	batch.summary.Store(summary)
	q.isMalformed = !q.addBundles(batch.Bundles, summary.ids)
}

// addTransactions fills the buffers, and reports whether transactions are well formed.
func (q *batchEquation) addTransactions(transactions []byte) bool {
	cacheline.PrefetchSlice(transactions)
	q.fingerprints, q.itemEnds = q.fingerprints[:0], q.itemEnds[:0]
	var raw types.RawTransaction
	for len(transactions) > 0 {
		var err error
		if transactions, err = raw.Parse(transactions); err != nil {
			return false
		}
		q.signatures.Add(raw.Key, raw.Signature(), q.signingPrefix, raw.Body())
		if raw.HasApprovals() && raw.CheckApprovals(q.genesisHash, q.addApproval) != nil {
			return false
		}
		for _, item := range raw.Items() {
			q.idHasher.Add(func(buffer []byte) []byte { return types.AppendIDMessage(buffer, item.Member, item.ID) })
		}
		q.fingerprints, q.itemEnds = append(q.fingerprints, GetFingerprint(&raw)), append(q.itemEnds, q.idHasher.Len())
	}
	return true
}

func (q *batchEquation) addApproval(holder types.PublicKey, message []byte, signature types.Signature) bool {
	q.signatures.Add(&holder, &signature, nil, message)
	return true
}

// addBundles reports whether bundles, unless there are none, divide the transactions exactly.
// A wrong count in one sender's bundle would shift the bundles of the next ones.
func (q *batchEquation) addBundles(bundles []Bundle, ids []types.IDDigest) bool {
	itemEnds, firstItem := q.itemEnds, 0
	for index := range bundles {
		count := int(bundles[index].TransactionCount)
		if count == 0 || count > len(itemEnds) {
			return false
		}
		q.addAttestations(&bundles[index], ids[firstItem:itemEnds[count-1]])
		firstItem, itemEnds = itemEnds[count-1], itemEnds[count:]
	}
	return len(bundles) == 0 || len(itemEnds) == 0
}

func (q *batchEquation) addAttestations(bundle *Bundle, ids []types.IDDigest) {
	idsHash := HashIDs(ids)
	for index := range bundle.Attestations {
		attestation := &bundle.Attestations[index]
		q.message = AppendAttestedMessage(q.message[:0], &q.genesisHash, &bundle.BlockHash, &idsHash, attestation.Scope)
		q.signatures.Add(&attestation.Key, &attestation.Signature, nil, q.message)
	}
}

// conclude returns the verdict, and starts an empty equation.
func (q *batchEquation) conclude() bool {
	isValid := q.signatures.Verify() && !q.isMalformed
	q.signatures, q.isMalformed = ed25519.NewStream(), false
	return isValid
}
