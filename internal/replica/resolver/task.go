package resolver

import (
	"errors"
	"fmt"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// ErrUnusable marks a response that does not complete a fetch, but that a correct peer can send.
var ErrUnusable = errors.New("response is not usable")

// Request describes a fetch whose response is a T. No callback runs before Fetch returns.
type Request[T any] struct {
	Class Class
	// Origin is the node whose claim has caused the fetch, or LocalOrigin.
	Origin types.NodeID
	// SizeBytes is the expected size of the response.
	SizeBytes int
	// ListSources returns the peers that may have the data, in any order. It may return none.
	ListSources func() []wire.Peer
	// UsesBlockedSources is for evidence, which the nodes on the other side of a fork hold.
	UsesBlockedSources bool
	Kind               wire.Kind
	// Message is encoded again for each request.
	Message codec.Value
	// Validate gets one response at a time, and calls finish once, at once or from a later event.
	// nil completes the fetch. Any error continues it, and blocks source unless it is ErrUnusable.
	Validate func(source wire.Peer, response *T, finish func(error))
	// Timeout, unless zero, makes the fetch ask each source once. It then ends with a call of
	// OnFailure after Timeout, or as soon as no source is left. A validation in progress is awaited,
	// because a host that needs longer than Timeout for each would never complete the fetch.
	Timeout   time.Duration
	OnFailure func()
}

// Task is a running fetch. Its methods do nothing if it is nil or has ended.
type Task struct {
	resolver    *Resolver
	class       Class
	origin      *originQueue
	sizeBytes   int
	listSources func() []wire.Peer
	usesBlocked bool
	kind        wire.Kind
	message     codec.Value
	validate    func(source wire.Peer, body []byte, finish func(error))
	// onFailure is nil if the task retries until it is cancelled.
	onFailure func()

	isQueued, hasEnded, wasRefused bool
	// isExpired says that the timeout has passed.
	isExpired bool
	// isRetry says that the next request is charged to the retry budget.
	isRetry bool
	// isInThrottledTasks is set while Resolver.throttledTasks contains the task.
	isInThrottledTasks bool
	// sourceTimer queues the task again while it waits for a source.
	sourceTimer *loop.Trigger
	// attempts has the last request to each node.
	attempts     map[types.NodeID]*attempt
	pendingCount int
	// awaited is the request that occupies the window, or nil.
	awaited *attempt
	// responses wait for validation, which has begun for the first.
	responses []*attempt
}

// Fetch starts a fetch. It returns nil if request.Origin has too many in request.Class.
func Fetch[T any, P codec.Pointer[T]](r *Resolver, request Request[T]) *Task {
	if request.Class == Background && len(r.classes[Background].origins) == 0 {
		r.peers.ProbeUnmeasured() // A restarted node does not know yet which peers are at its site.
	}
	origin := r.classes[request.Class].ensureOrigin(request.Origin)
	if origin.taskCount >= r.tuning.MaxTasksPerOrigin && request.Origin < HeightClaimOrigin {
		return nil
	}
	origin.taskCount++
	t := &Task{
		resolver: r, class: request.Class, origin: origin, sizeBytes: max(request.SizeBytes, r.tuning.MinChargedBytes),
		listSources: request.ListSources, kind: request.Kind, message: request.Message,
		usesBlocked: request.UsesBlockedSources, attempts: map[types.NodeID]*attempt{},
	}
	t.sourceTimer = loop.NewTrigger(r.ctx, t.enqueueTask)
	t.validate = func(source wire.Peer, body []byte, finish func(error)) {
		response := new(T)
		if err := codec.Decode(body, P(response)); err != nil {
			finish(fmt.Errorf("%v: %w", request.Kind+1, err))
			return
		}
		request.Validate(source, response, finish)
	}
	if request.Timeout > 0 {
		t.onFailure = request.OnFailure
		r.ctx.After(request.Timeout, t.handleTimeout)
	}
	t.enqueueTask()
	return t
}

// IsRunning reports whether the fetch has not completed, failed or been cancelled.
func (t *Task) IsRunning() bool { return t != nil && !t.hasEnded }

// HasSentRequest reports whether any source has been asked.
func (t *Task) HasSentRequest() bool { return t != nil && len(t.attempts) > 0 }

// HasRequestedFrom reports whether node has got a request.
func (t *Task) HasRequestedFrom(node types.NodeID) bool { return t != nil && t.attempts[node] != nil }

// WasRefused reports whether any source has sent a refusal or an unusable response.
func (t *Task) WasRefused() bool { return t != nil && t.wasRefused }

// Cancel ends the fetch. No callback of its request starts afterwards.
func (t *Task) Cancel() {
	if t.IsRunning() {
		t.leaveOrigin()
		// Timers keep the task reachable, so it drops its references to the caller's data.
		t.hasEnded, t.responses, t.validate, t.listSources, t.message = true, nil, nil, nil, nil
	}
}

// SetClass moves the fetch to class, also if its origin has too many there.
func (t *Task) SetClass(class Class) {
	if !t.IsRunning() || class == t.class {
		return
	}
	wasQueued := t.isQueued
	t.leaveOrigin()
	t.class, t.origin = class, t.resolver.classes[class].ensureOrigin(t.origin.node)
	if t.origin.taskCount++; wasQueued || t.awaited == nil {
		t.enqueueTask()
	}
}

// RefreshSources says that ListSources may return a new peer. That peer is asked without delay,
// unless a response is expected from a source without recent failures.
func (t *Task) RefreshSources() {
	if !t.IsRunning() || len(t.responses) > 0 || (t.isQueued && !t.isRetry) {
		return
	}
	if t.awaited != nil && t.awaited.delivery.FailureCount == 0 {
		return
	}
	best := t.selectSource()
	if best != nil && t.attempts[best.peer.Node] == nil && (t.awaited == nil || best.delivery.FailureCount == 0) {
		t.dequeueTask()
		t.isRetry = t.isRetry && best.delivery.FailureCount > 0
		t.enqueueTask()
	}
}

func (t *Task) handleTimeout() {
	if t.isExpired = true; len(t.responses) == 0 {
		t.failTask()
	}
}

func (t *Task) failTask() {
	if t.IsRunning() {
		t.Cancel()
		t.onFailure()
	}
}
