package ingress

import (
	"slices"
)

// IsFull reports whether any queue admits only the members below their share.
func (in *Ingress) IsFull() bool {
	return in.pending.weight.Load() >= maxSharedWeight || in.config.Quota.IsFull() || in.queue.isFull()
}

// CheckCapacity returns the problem overloaded if a submission that starts with
// sample would be refused. It lets a server refuse a request before decoding it.
func (in *Ingress) CheckCapacity(sample [][]byte) error {
	s, err := parseSubmission(sample)
	if err != nil {
		return err
	}
	switch in.refuseOverQuota(group{s}); {
	case !in.queue.hasCapacity(s.member):
		return errQueueFull
	case slices.ContainsFunc(s.transactions, func(t transaction) bool { return t.problem == errMempoolFull }):
		return errMempoolFull
	default:
		return nil
	}
}

// refuseOverQuota refuses, before their signature checks, the transactions of members
// that have used their share. A repeat passes, so that its sender gets its outcome.
func (in *Ingress) refuseOverQuota(submissions group) {
	if !in.IsFull() {
		return
	}
	transactions, digests := in.pending.listOverQuota(submissions, in.config.Quota)
	if len(transactions) == 0 {
		return
	}
	positions, _, err := in.config.History.FindOutcomes(digests)
	if err != nil {
		return // The ID check repeats the read, and reports its error.
	}
	for index, position := range positions {
		if !position.HasOutcome() {
			transactions[index].problem = errMempoolFull
		}
	}
}
