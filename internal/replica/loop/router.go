package loop

import (
	"errors"
	"fmt"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/wire"
)

// ErrTimeout reports a request that got no response in time.
var ErrTimeout = errors.New("peer did not respond before the timeout")

// HandlePayload registers the handler of kind. It returns an error for a
// payload that no correct peer sends.
func (c *Context) HandlePayload(kind wire.Kind, handler func(peer wire.Peer, payload []byte) error) {
	c.handlers[kind] = handler
}

// Dispatch passes a received message to its handler, if it has one.
func (c *Context) Dispatch(peer wire.Peer, kind wire.Kind, payload []byte) error {
	if !kind.IsValid() || len(payload) > kind.MaxBytes() {
		return fmt.Errorf("%v message of %d bytes is unknown or oversized", kind, len(payload))
	}
	c.dispatchCostBytes = len(payload) + c.Tuning().Peers.MessageBudget.MessageCost
	if handler := c.handlers[kind]; handler != nil && (c.IgnoresKind == nil || !c.IgnoresKind(kind)) {
		if err := handler(peer, payload); err != nil {
			return fmt.Errorf("%v message: %w", kind, err)
		}
	}
	if c.dispatchCostBytes > 0 {
		c.chargeMessage(peer.Node, c.dispatchCostBytes)
	}
	return nil
}

// DispatchRelayed is Dispatch for the message in an envelope from origin.
func (c *Context) DispatchRelayed(origin wire.Peer, kind wire.Kind, payload []byte) error {
	c.isDispatchRelayed = true
	defer func() { c.isDispatchRelayed = false }()
	return c.Dispatch(origin, kind, payload)
}

// IsDispatchRelayed reports whether the message that is being handled has come in an envelope.
func (c *Context) IsDispatchRelayed() bool { return c.isDispatchRelayed }

// Handle registers a handler for the decoded messages of kind.
func Handle[T any, P codec.Pointer[T]](c *Context, kind wire.Kind, handler func(wire.Peer, *T)) {
	c.HandlePayload(kind, func(peer wire.Peer, payload []byte) error {
		message := new(T)
		if err := codec.Decode(payload, P(message)); err != nil {
			return err
		}
		handler(peer, message)
		return nil
	})
}

type requestID uint64

func (id *requestID) Code(c *codec.Coder) { c.Uint64((*uint64)(id)) }

type response struct {
	id   requestID
	body []byte
}

func (r *response) Code(c *codec.Coder) {
	r.id.Code(c)
	c.Rest(&r.body)
}

type pendingRequest struct {
	peer wire.Peer
	done func(body []byte, err error)
}

// Serve registers the handler for requests of kind. The handler calls respond
// at most once, on the loop.
func Serve[T any, P codec.Pointer[T]](c *Context, kind wire.Kind, handler func(peer wire.Peer, request *T, respond func(codec.Value))) {
	c.HandlePayload(kind, func(peer wire.Peer, payload []byte) error {
		var id requestID
		request := new(T)
		if err := codec.Decode(payload, &id, P(request)); err != nil {
			return err
		}
		send := c.Send
		if c.isDispatchRelayed && kind.IsRelayedRequest() {
			send = c.Relays.Send
		}
		handler(peer, request, func(body codec.Value) { send(peer, kind+1, codec.Encode(&id, body)) })
		return nil
	})
}

// Call sends a request of kind to peer, and calls done exactly once, with the
// decoded response or an error.
func Call[T any, P codec.Pointer[T]](c *Context, peer wire.Peer, kind wire.Kind, request codec.Value, timeout time.Duration, done func(*T, error)) {
	if c.requests == nil {
		c.requests = map[requestID]pendingRequest{}
	}
	if c.handlers[kind+1] == nil {
		Handle(c, kind+1, func(sender wire.Peer, r *response) { c.finishRequest(sender, r.id, r.body, nil) })
	}
	c.lastRequestID++
	id := c.lastRequestID
	c.requests[id] = pendingRequest{peer: peer, done: func(body []byte, err error) {
		decoded := new(T)
		if err == nil {
			err = codec.Decode(body, P(decoded))
		}
		done(decoded, err)
	}}
	send := c.Send
	if kind.IsRelayedRequest() && c.Relays != nil && c.Relays.NeedsRelay(peer.Node, kind) {
		send = c.Relays.Send
	}
	send(peer, kind, codec.Encode(&id, request))
	c.After(timeout, func() { c.finishRequest(peer, id, nil, ErrTimeout) })
}

func (c *Context) finishRequest(peer wire.Peer, id requestID, body []byte, err error) {
	if request, isPending := c.requests[id]; isPending && request.peer == peer {
		delete(c.requests, id)
		c.ExemptMessage()
		request.done(body, err)
	}
}
