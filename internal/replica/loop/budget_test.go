package loop_test

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestOnlyUnexemptMessagesThrottleTheirSender(t *testing.T) {
	keys := testnet.New(testnet.Config{})
	network := looptest.NewNetwork(0, keys.Genesis, keys.Scheme)
	ctx, flooder, relay := network.AddNode(0).Context, wire.Peer{Node: 1}, wire.Peer{Node: 2}
	ctx.HandlePayload(wire.KindSegment, func(sender wire.Peer, _ []byte) error {
		if sender == relay {
			ctx.ExemptMessage()
		}
		return nil
	})
	payload := make([]byte, 1<<20)
	sendSegments := func(sender wire.Peer, count int) time.Duration {
		for range count {
			testnet.Must(0, ctx.Dispatch(sender, wire.KindSegment, payload))
		}
		return ctx.GetThrottleDelay(sender.Node)
	}
	if delay := sendSegments(flooder, 60); delay != 0 {
		t.Errorf("delay within the burst is %v, expected 0", delay)
	}
	delay := sendSegments(flooder, 1000)
	if delay != 4*ctx.Slot {
		t.Errorf("delay after a flood is %v, expected 4 slots", delay)
	}
	if delay := sendSegments(relay, 1000); delay != 0 {
		t.Errorf("delay after exempt messages is %v, expected 0", delay)
	}
	network.RunFor(delay + ctx.Slot)
	if within, above := sendSegments(flooder, 7), sendSegments(flooder, 1); within != 0 || above == 0 {
		t.Errorf("delays within and above one slot's budget are %v and %v, expected only the second", within, above)
	}
}
