package node

import (
	"context"

	"marlowe.example/marrow/internal/replica/wire"
)

// QueryUnlisted implements p2p.UnlistedHandler.
func (n *node) QueryUnlisted(ctx context.Context, call func(wire.Kind, []byte) ([]byte, error)) {
	callOffLoop := func(kind wire.Kind, request []byte, done func([]byte, error)) {
		// The call fails once the session's socket is closed.
		go func() {
			response, err := call(kind, request)
			n.loop.events.push(wire.PriorityBackground, func() { done(response, err) })
		}()
	}
	// An error means that the session or the node has ended.
	_, _ = callOnLoop(ctx, n.loop, wire.PriorityBackground, func(respond func(struct{})) {
		n.replica.QueryUnlisted(callOffLoop, func() { respond(struct{}{}) })
	})
}

// AnswerUnlisted implements p2p.UnlistedHandler.
func (n *node) AnswerUnlisted(ctx context.Context, kind wire.Kind, request []byte) ([]byte, error) {
	return callOnLoop(ctx, n.loop, wire.PriorityBackground, func(respond func([]byte)) {
		n.replica.Forks.ServeUnlisted(kind, request, respond)
	})
}
