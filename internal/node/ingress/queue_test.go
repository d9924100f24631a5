package ingress

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"marlowe.example/marrow/apitypes"
)

func newQueuedSubmission(member string, itemCount int) *submission {
	return &submission{member: member, items: make([]item, itemCount)}
}

func TestFloodingMemberNeitherDisplacesNorDelaysOthers(t *testing.T) {
	queue := newAdmissionQueue(time.Minute)
	for queue.push(newQueuedSubmission("flood", maxGroupItems)) == nil {
	}
	small := newQueuedSubmission("acme", 1)
	if err := queue.push(small); err != nil {
		t.Fatalf("another member's submission got %v", err)
	}
	first, _ := queue.popGroup()
	second, _ := queue.popGroup()
	if !slices.Contains(append(first, second...), small) {
		t.Error("another member's submission is not in the next two groups")
	}
}

func TestSmallMemberDoesNotWaitForEachBusyMember(t *testing.T) {
	queue, small := newAdmissionQueue(time.Minute), newQueuedSubmission("acme", 1)
	for index := range 32 {
		if err := queue.push(newQueuedSubmission(fmt.Sprint("busy-", index), maxGroupItems/2)); err != nil {
			t.Fatal(err)
		}
	}
	if err := queue.push(small); err != nil {
		t.Fatal(err)
	}
	if first, _ := queue.popGroup(); !slices.Contains(first, small) || len(first) == 1 {
		t.Errorf("the first group has %d submissions, expected the small one and busy ones", len(first))
	}
}

func TestQueuedSubmissionFailsAfterItsDelayOrAtShutdown(t *testing.T) {
	queue, late, last := newAdmissionQueue(time.Minute), newQueuedSubmission("acme", 1), newQueuedSubmission("acme", 1)
	if err := queue.push(late); err != nil {
		t.Fatal(err)
	}
	late.queuedAt = time.Now().Add(-2 * queue.maxDelay)
	if submissions, _ := queue.popGroup(); len(submissions) > 0 || !errors.Is(<-late.admitted, errQueueFull) {
		t.Error("a late submission was not refused")
	}
	if err := queue.push(last); err != nil {
		t.Fatal(err)
	}
	queue.close()
	if !errors.Is(<-last.admitted, context.Canceled) || queue.push(last) == nil || queue.itemCounts.GetTotal() != 0 {
		t.Errorf("the closed queue holds %d items, or accepts more", queue.itemCounts.GetTotal())
	}
}

func TestMemberMayFillThePendingTableOnlyWhileItIsAlone(t *testing.T) {
	table := newPendingTable(apitypes.AtBlock{}, 1)
	if table.weights.AddAmount("flood", baseMaxSharedWeight); !table.hasCapacity("flood") {
		t.Error("a member that is alone was refused below baseMaxWeight")
	}
	if table.weights.AddAmount("acme", 1); table.hasCapacity("flood") {
		t.Error("a member was admitted above baseMaxSharedWeight while another has pending transfers")
	}
	if table.weights.AddAmount("flood", 4*baseMaxWeight); !table.hasCapacity("acme") {
		t.Error("a member below its share was refused")
	}
}

func TestOnlySubmissionsThatWaitForFinalityFollowTheSchedule(t *testing.T) {
	const admissionDelay = 100 * time.Millisecond
	for name, test := range map[string]struct {
		waitingCount, itemCount int
		waitsForFinality        bool
		expected                time.Duration
	}{
		"busy node":  {MinScheduledWaiters, 1, true, admissionDelay + readDuration},
		"idle node":  {MinScheduledWaiters - 1, 1, true, groupInterval},
		"no wait":    {MinScheduledWaiters, 1, false, groupInterval},
		"full group": {MinScheduledWaiters, maxGroupItems, true, groupInterval},
	} {
		synctest.Test(t, func(t *testing.T) {
			in := &Ingress{queue: newAdmissionQueue(time.Minute), pending: newPendingTable(apitypes.AtBlock{}, 1)}
			in.config.GetAdmissionDelay = func() time.Duration { return admissionDelay }
			in.waitingCount.Store(int64(test.waitingCount))
			queued, start := newQueuedSubmission("acme", test.itemCount), time.Now()
			queued.waitsForFinality = test.waitsForFinality
			if err := in.queue.push(queued); err != nil {
				t.Fatal(err)
			}
			if in.waitForNextGroup(); time.Since(start) != test.expected {
				t.Errorf("%s: the next group starts after %v, expected %v", name, time.Since(start), test.expected)
			}
		})
	}
}
