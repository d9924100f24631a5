package looptest_test

import (
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestEventsRunInVirtualTimeOrderUntilStop(t *testing.T) {
	keys := testnet.New(testnet.Config{})
	network := looptest.NewNetwork(1, keys.Genesis, keys.Scheme)
	network.Filter = func(message *looptest.Message) bool { return string(message.Payload) != "dropped" }
	sender, receiver := network.AddNode(0), network.AddNode(1)
	var events []string
	newRecorder := func(event string) func() { return func() { events = append(events, event) } }
	receiver.Context.HandlePayload(wire.KindStatus, func(_ wire.Peer, payload []byte) error {
		events = append(events, string(payload))
		return nil
	})

	sender.After(time.Second, newRecorder("timer"))
	sender.After(time.Second, sender.Stop)
	sender.After(time.Second, newRecorder("after stop"))
	sender.Broadcast(wire.KindStatus, []byte("dropped"))
	sender.SendTo(1, wire.KindStatus, []byte("message"))
	sender.Run(loop.LaneDisk, newRecorder("work"), newRecorder("done"))
	network.RunFor(time.Minute)

	if expected := []string{"work", "done", "message", "timer"}; !slices.Equal(events, expected) || network.Elapsed() != time.Minute {
		t.Fatalf("events after %v are %q, expected %q after 1m", network.Elapsed(), events, expected)
	}
}
