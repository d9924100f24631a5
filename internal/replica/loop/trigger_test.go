package loop_test

import (
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestTriggerRunsOnceForItsPendingDeadline(t *testing.T) {
	const early, pending, late = time.Second, 2 * time.Second, 3 * time.Second
	keys := testnet.New(testnet.Config{Stakes: []uint64{1}})
	for name, test := range map[string]struct {
		request  func(*loop.Trigger)
		expected []time.Duration
	}{
		"RunBy with an earlier deadline": {func(t *loop.Trigger) { t.RunBy(early) }, []time.Duration{early}},
		"RunBy with a later deadline":    {func(t *loop.Trigger) { t.RunBy(late) }, []time.Duration{pending}},
		"RunAt with a later deadline":    {func(t *loop.Trigger) { t.RunAt(late) }, []time.Duration{late}},
		"RunAt with the same deadline":   {func(t *loop.Trigger) { t.RunAt(pending) }, []time.Duration{pending}},
		"RunSoon twice":                  {func(t *loop.Trigger) { t.RunSoon(); t.RunSoon() }, []time.Duration{0, pending}},
		"Cancel":                         {(*loop.Trigger).Cancel, nil},
	} {
		network := looptest.NewNetwork(1, keys.Genesis, keys.Scheme)
		ctx := network.AddNode(0).Context
		var callTimes []time.Duration
		trigger := loop.NewTrigger(ctx, func() { callTimes = append(callTimes, ctx.Elapsed()) })
		trigger.RunBy(pending)
		test.request(trigger)
		if network.RunFor(2 * late); !slices.Equal(callTimes, test.expected) {
			t.Errorf("after %s, the callback ran at %v, expected %v", name, callTimes, test.expected)
		}
	}
}
