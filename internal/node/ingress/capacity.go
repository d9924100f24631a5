package ingress

import (
	"context"
	"runtime"
	"slices"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/mempool"
	"marlowe.example/marrow/types"
)

var (
	errNoSpareCapacity = apitypes.NewProblem(apitypes.CodeOverloaded, "new requests leave no capacity for this retry")
	errStandingQueue   = apitypes.NewProblem(apitypes.CodeOverloaded, "requests queue on this connection, because they arrive faster than the node reads them")
)

var errNetworkOverloaded = func() *apitypes.Problem {
	problem := apitypes.NewProblem(apitypes.CodeOverloaded, "the network gets more transactions than its blocks can take")
	problem.IsNetworkWide = true
	return problem
}()

// maxExcessQueuedBytes may wait for admission beyond what the quota has left.
const maxExcessQueuedBytes = 256 << 10

// ComputeCapacityFactor returns the Config.CapacityFactor for this process: the cores beyond the first, from 1 to 4.
func ComputeCapacityFactor() int { return min(max(runtime.GOMAXPROCS(0)-1, 1), 4) }

// GetCapacityFactor returns what multiplies the limits on pending transfers.
func (in *Ingress) GetCapacityFactor() int { return max(in.config.CapacityFactor, 1) }

// IsFull reports whether any queue admits only the members below their share.
func (in *Ingress) IsFull() bool {
	isTableFull := in.pending.weight.Load() >= int64(in.pending.maxSharedWeight)
	return isTableFull || in.queue.isFull() || in.countExcessBytes() >= 0
}

// countExcessBytes returns by how much the queued submissions exceed what the quota has left.
func (in *Ingress) countExcessBytes() int {
	return int(in.queue.sizeBytes.Load()) - in.config.Quota.GetRemainingBytes()
}

// AdmitRetry returns the problem overloaded unless the node has spare capacity for the retry of a refused submission.
// That has about sizeBytes of transactions, and starts with sample.
func (in *Ingress) AdmitRetry(sample [][]byte, sizeBytes int) error {
	first := parseFirstHead(sample)
	if ledger.CountsAsOperation(&first) || in.config.Quota.AdmitRetry(string(first.Member), sizeBytes) {
		return nil
	}
	return in.selectOverloadProblem(errNoSpareCapacity)
}

// selectOverloadProblem returns ownProblem, unless all nodes refuse for the same cause.
func (in *Ingress) selectOverloadProblem(ownProblem *apitypes.Problem) *apitypes.Problem {
	if in.config.Quota.IsNetworkOverloaded() {
		return errNetworkOverloaded
	}
	return ownProblem
}

// RefuseQueued returns the problem overloaded for a submission that starts with sample, unless that is an operation.
func (in *Ingress) RefuseQueued(sample [][]byte) error {
	if first := parseFirstHead(sample); ledger.CountsAsOperation(&first) {
		return nil
	}
	in.config.Quota.RecordRefusal()
	return errStandingQueue
}

// parseFirstHead returns the zero value for a malformed transaction, which the admission reports.
func parseFirstHead(sample [][]byte) (first types.RawTransaction) {
	if len(sample) > 0 {
		first, _ = parseHead(sample[0])
	}
	return first
}

// CheckCapacity lets a server refuse a submission that starts with sample before decoding it.
// It returns the problem overloaded if all of sample would be refused or, with isBulk, any of it.
func (in *Ingress) CheckCapacity(sample [][]byte, isBulk bool) error {
	s, err := parseSubmission(sample, parseHead)
	if err != nil {
		return err
	}
	if !in.queue.hasCapacity(s.member) {
		return errQueueFull
	}
	if in.countExcessBytes() > maxExcessQueuedBytes && (isBulk || in.queue.hasEqualShare(s.member)) {
		return in.selectOverloadProblem(errQueueFull)
	}
	in.refuseOverQuota(group{s})
	refusedCount := 0
	for index := range s.transactions {
		if problem := s.transactions[index].problem; problem != nil && problem.Code == apitypes.CodeOverloaded {
			refusedCount++
		}
	}
	if refusedCount > 0 && (isBulk || refusedCount == len(sample)) {
		return in.selectOverloadProblem(errMempoolFull)
	}
	return nil
}

var errIncompleteHead = apitypes.NewProblem(apitypes.CodeMalformedTransaction, "transaction has no complete item")

// parseHead takes the same time for any number of items, and accepts a transaction that a body's prefix truncates.
func parseHead(encoded []byte) (raw types.RawTransaction, _ *apitypes.Problem) {
	if !raw.ParseHead(encoded) {
		return types.RawTransaction{}, errIncompleteHead
	}
	return raw, nil
}

// refuseOverQuota refuses, before their signature checks, the transactions of members
// that have used their share. A repeat passes, so that its sender gets its outcome.
func (in *Ingress) refuseOverQuota(submissions group) {
	if !in.IsFull() {
		return
	}
	transactions, digests := in.pending.listNew(submissions, func(raw *mempool.Transaction) bool {
		hasQuota := ledger.CountsAsOperation(&raw.RawTransaction) || in.config.Quota.HasCapacity(raw.Member)
		return !hasQuota || !in.pending.hasCapacity(raw.MemberName)
	})
	if len(transactions) > 0 {
		in.config.Quota.RecordRefusal()
		in.refuseUnlessFinal(transactions, digests, in.selectOverloadProblem(errMempoolFull))
	}
}

// HasKeeperlessMembers reports whether CheckKeepers can refuse a submission.
func (in *Ingress) HasKeeperlessMembers() bool {
	return in.config.Keeperless != nil && in.config.Keeperless.IsFull()
}

// CheckKeepers is like CheckCapacity. It returns the problem history_incomplete if all of sample is one member's, and
// would be refused for lack of a keeper.
func (in *Ingress) CheckKeepers(sample [][]byte) error {
	s, err := parseSubmission(sample, parseHead)
	if err != nil || len(sample) == 0 {
		return err
	}
	in.refuseKeeperless(group{s})
	for index := range s.transactions {
		if next := &s.transactions[index]; next.problem != errKeeperlessMember || next.raw.MemberName != s.member {
			return nil
		}
	}
	return errKeeperlessMember
}

// refuseKeeperless is like refuseOverQuota for the payments of members whose earlier ones wait for a keeper.
func (in *Ingress) refuseKeeperless(submissions group) {
	if !in.HasKeeperlessMembers() {
		return
	}
	transactions, digests := in.pending.listNew(submissions, func(raw *mempool.Transaction) bool {
		return !raw.IsOperation && in.config.Keeperless.IsRefused(raw.MemberName)
	})
	if len(transactions) > 0 {
		in.refuseUnlessFinal(transactions, digests, errKeeperlessMember)
	}
}

// refuseUnlessFinal gives problem to those of transactions whose first IDs, which are digests, have no outcome.
func (in *Ingress) refuseUnlessFinal(transactions []*transaction, digests []types.IDDigest, problem *apitypes.Problem) {
	// These are repeats, and their lookups would wait for the archive.
	for _, index := range slices.Backward(in.config.History.MatchArchivedIDs(digests)) {
		transactions, digests = slices.Delete(transactions, index, index+1), slices.Delete(digests, index, index+1)
	}
	positions, _, err := in.config.History.FindOutcomes(context.Background(), digests)
	if err != nil {
		return // The ID check repeats the read, and reports its error.
	}
	for index, position := range positions {
		if !position.HasOutcome() {
			transactions[index].problem = problem
		}
	}
}
