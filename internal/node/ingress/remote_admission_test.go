package ingress

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func hasMember(submissions group, member string) bool {
	return slices.ContainsFunc(submissions, func(s *submission) bool { return s.member == member })
}

func TestErrorOfOneMemberFailsNoOtherInAMergedGroup(t *testing.T) {
	var failed sync.Map
	admitter := remoteAdmitter{
		admit: func(submissions group) (_ map[string]int, err error) {
			if hasMember(submissions, "damaged") {
				err = errors.New("the block is damaged")
			}
			return nil, err
		},
		finish: func(submissions group, err error) {
			for _, s := range submissions {
				failed.Store(s, err != nil)
			}
		},
	}
	var submissions group
	for _, member := range []string{"a", "b", "damaged", "c", "a", "d", "damaged"} {
		submissions = append(submissions, newQueuedSubmission(member, 1))
	}
	admitter.admitGroup(t.Context(), submissions)
	for _, s := range submissions {
		if hasFailed, _ := failed.Load(s); hasFailed != (s.member == "damaged") {
			t.Errorf("the failure of member %q is %v, expected a failure only for the damaged one", s.member, hasFailed)
		}
	}
}

func TestOldIDsOfOneMemberDelayAnotherByOneLookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lookupDuration, groupInterval = 400 * time.Millisecond, 100 * time.Millisecond
		// The peers serve one lookup at a time.
		peers := make(chan struct{}, 1)
		admitter := remoteAdmitter{
			isolated: map[string]isolation{},
			admit: func(submissions group) (map[string]int, error) {
				peers <- struct{}{}
				defer func() { <-peers }()
				if !hasMember(submissions, "repeater") {
					return nil, nil
				}
				time.Sleep(lookupDuration)
				return map[string]int{"repeater": minIsolatedOldIDs}, nil
			},
			finish: func(submissions group, _ error) {
				if delay := time.Since(submissions[0].queuedAt); hasMember(submissions, "acme") && delay > lookupDuration {
					t.Errorf("the other member has waited for %v, expected at most %v", delay, lookupDuration)
				}
			},
		}
		admitter.admitGroup(t.Context(), group{newQueuedSubmission("repeater", 1)})
		var groups sync.WaitGroup
		for range 50 {
			submissions := group{{member: "acme", queuedAt: time.Now()}, {member: "repeater"}}
			groups.Go(func() { admitter.admitGroup(t.Context(), submissions) })
			time.Sleep(groupInterval)
		}
		groups.Wait()
	})
}

func TestIsolatedMemberKeepsUpWithGroupsThatArriveFasterThanALookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lookupDuration, groupCount = 100 * time.Millisecond, 1000
		var finishedCount atomic.Int64
		admitter := remoteAdmitter{
			isolated: map[string]isolation{},
			admit: func(group) (map[string]int, error) {
				time.Sleep(lookupDuration)
				return nil, nil
			},
			finish: func(submissions group, err error) {
				finishedCount.Add(int64(len(submissions)))
				if delay := time.Since(submissions[0].queuedAt); !t.Failed() && (err != nil || delay > 2*lookupDuration) {
					t.Errorf("a submission has waited for %v with the error %v, expected at most %v and none", delay, err, 2*lookupDuration)
				}
			},
		}
		admitter.isolateMembers(map[string]int{"repeater": minIsolatedOldIDs})
		var groups sync.WaitGroup
		for range groupCount {
			submissions := group{{member: "repeater", queuedAt: time.Now()}}
			groups.Go(func() { admitter.admitGroup(t.Context(), submissions) })
			time.Sleep(busyGroupInterval)
		}
		if groups.Wait(); finishedCount.Load() != groupCount {
			t.Errorf("%d submissions have finished, expected %d", finishedCount.Load(), groupCount)
		}
	})
}
