package voteindex

import (
	"fmt"

	"marlowe.example/marrow/types"
)

const (
	// StrayVoteQuota bounds a key's stray votes for rounds without a certificate.
	StrayVoteQuota = 64
	// QueuedVoteQuota bounds a key's stray votes that wait for a block. It applies to
	// rounds with a certificate.
	QueuedVoteQuota = 2048
	// maxClientQuotas is the number of API clients that can each use a whole quota of
	// one key, so that an offender cannot use up that of the client that reports it.
	maxClientQuotas = 32
)

// ErrQuotaExceeded reports a stray vote that conflicts with nothing and that
// does not wait for a block (rule 17).
var ErrQuotaExceeded = fmt.Errorf("the key already has %d stray votes for rounds without a certificate, or %d that wait for a block; "+
	"no block will record this vote, but a conflicting one that is shown to this node convicts the key", StrayVoteQuota, QueuedVoteQuota)

// charge is one vote that counts against a quota.
type charge struct {
	targetRound uint64
	// client is empty for a peer's vote, and for any vote from before a restart.
	client string
}

func (c charge) getClient() string { return c.client }

// isBelowQuota reports whether client may add to charges. Peers have no quota of their
// own: all charges count against them.
func isBelowQuota[T interface{ getClient() string }](charges []T, client string, quota int) bool {
	if len(charges) < quota || client == "" || len(charges) >= maxClientQuotas*quota {
		return len(charges) < quota
	}
	ownCount := 0
	for index := range charges {
		if charges[index].getClient() == client {
			ownCount++
		}
	}
	return ownCount < quota
}

// checkQuota reports whether client may add a vote of key for a round without a
// certificate. Rounds that got one since they were charged no longer count.
func (s *Slasher) checkQuota(key types.NodeID, client string) (bool, error) {
	if isBelowQuota(s.strays.charges[key], client, StrayVoteQuota) {
		return true, nil
	}
	var uncertified []charge
	for _, charged := range s.strays.charges[key] {
		certified, err := s.index.certified.findTarget(rounds{target: charged.targetRound})
		if err != nil {
			return false, err
		}
		if certified == nil && charged.targetRound >= s.expiry.round {
			uncertified = append(uncertified, charged)
		}
	}
	s.strays.charges[key] = uncertified
	return isBelowQuota(uncertified, client, StrayVoteQuota), nil
}
