package ingress

import (
	"slices"
)

// IsFull reports whether any queue admits only the members below their share.
func (in *Ingress) IsFull() bool {
	return in.CountPending() >= maxPendingIDs || in.config.Quota.IsFull() || in.queue.isFull()
}

// CheckCapacity returns the problem overloaded if a submission that starts with
// sample would be refused. It lets a server refuse a request before decoding it.
func (in *Ingress) CheckCapacity(sample [][]byte) error {
	s, err := in.parseWithinQuota(sample)
	switch {
	case err != nil:
		return err
	case !in.queue.hasCapacity(s.member):
		return errQueueFull
	case slices.ContainsFunc(s.transactions, func(t transaction) bool { return t.problem == errMempoolFull }):
		return errMempoolFull
	default:
		return nil
	}
}

// parseWithinQuota refuses, before their signature checks, the transactions of members
// that have used their share. A repeat passes, so that its sender gets its outcome.
func (in *Ingress) parseWithinQuota(encoded [][]byte) (*submission, error) {
	s, err := parseSubmission(encoded)
	if err != nil || !in.IsFull() {
		return s, err
	}
	transactions, digests := in.pending.listOverQuota(s, in.config.Quota)
	if len(transactions) == 0 {
		return s, nil
	}
	positions, _, err := in.config.History.FindOutcomes(digests)
	for index, position := range positions {
		if !position.HasOutcome() {
			transactions[index].problem = errMempoolFull
		}
	}
	return s, err
}
