package resolver

import (
	"cmp"
	"math"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/fairqueue"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Service answers the requests of one kind, which are of type T.
type Service[T any] struct {
	Kind wire.Kind
	// Class selects the budget that paces the responses. All services of a class share it.
	Class Class
	// MaxQueuedPerNode bounds the requests of one node that wait. The others are refused.
	MaxQueuedPerNode int
	// BacklogWait, unless 0, replaces tuning.Fetch.MaxServerWait.
	BacklogWait time.Duration
	// SelectShard, unless nil, divides the nodes into up to loop.ShardCount groups that are served concurrently.
	SelectShard func(node types.NodeID) int
	// IsBulk, unless nil, selects the requests that have a further shard, so that they delay no others.
	IsBulk func(request *T) bool
	// MaxWait, unless 0, is the wait in the queue after which a request is refused, because its sender has given up.
	MaxWait time.Duration
	// Handle gets one request of each shard at a time, from the nodes in round-robin order.
	// It calls respond once, at once or from a later event, with nil if the node lacks the data.
	Handle func(peer wire.Peer, request *T, respond func(codec.Value))
}

type queuedRequest[T any] struct {
	peer       wire.Peer
	request    *T
	receivedAt time.Duration
	respond    func(codec.Value)
}

type server[T any] struct {
	Service[T]
	resolver *Resolver
	// queues are served in turn. The second has the requests of the nodes that got a large response
	// before largeUntil, so that all of those together delay another node by one response per turn.
	queues     [2]fairqueue.Queue[types.NodeID, queuedRequest[T]]
	queueIndex int
	largeUntil map[types.NodeID]time.Duration
	trigger    *loop.Trigger
	isBusy     bool
	// lastWait is for how long the last request was queued.
	lastWait time.Duration
}

// Serve registers service.
func Serve[T any, P codec.Pointer[T]](r *Resolver, service Service[T]) {
	var shards [loop.ShardCount + 1]*server[T]
	loop.Serve[T, P](r.ctx, service.Kind, func(peer wire.Peer, request *T, respond func(codec.Value)) {
		index := 0
		if service.IsBulk != nil && service.IsBulk(request) {
			index = loop.ShardCount
		} else if service.SelectShard != nil {
			index = service.SelectShard(peer.Node)
		}
		if shards[index] == nil {
			shards[index] = &server[T]{Service: service, resolver: r, largeUntil: map[types.NodeID]time.Duration{}}
			shards[index].trigger = loop.NewTrigger(r.ctx, shards[index].serveRequests)
		}
		shards[index].enqueueRequest(peer, request, respond)
	})
}

// enqueueRequest refuses at once what would wait long, so that the peer asks another node. Every
// node can queue one request, so others cannot exclude it.
func (s *server[T]) enqueueRequest(peer wire.Peer, request *T, respond func(codec.Value)) {
	ctx, uplink := s.resolver.ctx, &s.resolver.uplink
	queuedCount := s.queues[0].CountValues(peer.Node) + s.queues[1].CountValues(peer.Node)
	backlogWait := cmp.Or(s.BacklogWait, s.resolver.tuning.MaxServerWait)
	isBacklogged := max(s.lastWait, uplink.getDelay(s.Class)) > backlogWait
	if queuedCount >= s.MaxQueuedPerNode || (queuedCount > 0 && isBacklogged) || uplink.hasExceededShare(peer.Node) {
		ctx.SetMessageCost(s.resolver.tuning.MinChargedBytes)
		respond(&Envelope{IsRefused: true})
		return
	}
	ctx.ExemptMessage()
	queue := &s.queues[convertToInt(ctx.Elapsed() < s.largeUntil[peer.Node])]
	queue.Push(peer.Node, queuedRequest[T]{peer: peer, request: request, receivedAt: ctx.Elapsed(), respond: respond})
	s.serveRequests()
}

func (s *server[T]) countQueued() int { return s.queues[0].Len() + s.queues[1].Len() }

func (s *server[T]) serveRequests() {
	ctx, uplink := s.resolver.ctx, &s.resolver.uplink
	for !s.isBusy && s.countQueued() > 0 {
		if delay := max(uplink.getDelay(s.Class), uplink.getLoopDelay()); delay > 0 {
			s.trigger.RunBy(ctx.Elapsed() + delay)
			return
		}
		if s.queues[1-s.queueIndex].Len() > 0 {
			s.queueIndex = 1 - s.queueIndex
		}
		_, next := s.queues[s.queueIndex].Pop()
		if s.lastWait = ctx.Elapsed() - next.receivedAt; s.MaxWait > 0 && s.lastWait > s.MaxWait {
			next.respond(&Envelope{IsRefused: true})
			continue
		}
		s.isBusy = true
		startTime := ctx.Elapsed()
		s.Handle(next.peer, next.request, func(body codec.Value) {
			wait := min((ctx.Elapsed() - next.receivedAt).Microseconds(), math.MaxUint32)
			response := &Envelope{WaitMicroseconds: uint32(wait), IsRefused: body == nil}
			if encoded, isEncoded := body.(*Encoded); isEncoded {
				response.Body = *encoded
			} else if body != nil {
				response.Body = codec.Encode(body)
			}
			next.respond(response)
			if len(response.Body) > s.resolver.tuning.PeerBacklogBytes/2 {
				s.largeUntil[next.peer.Node] = ctx.Elapsed() + s.resolver.tuning.ResponseTimeout
			}
			uplink.chargeResponse(s.Class, next.peer.Node, len(response.Body))
			if s.isBusy = false; s.countQueued() > 0 {
				s.trigger.RunSoon()
			}
		})
		uplink.chargeLoopTime(ctx.Elapsed() - startTime)
	}
}

// RespondFromLane runs produce on lane, and passes respond its result. It limits the share
// of the lane's time that responses take, because a small response can cost much work.
func (r *Resolver) RespondFromLane(class Class, lane loop.Lane, respond func(codec.Value), produce func() codec.Value) {
	if delay := r.uplink.getWorkDelay(lane); delay > 0 {
		r.ctx.After(delay, func() { r.runResponseJob(class, lane, respond, produce) })
	} else {
		r.runResponseJob(class, lane, respond, produce)
	}
}

func (r *Resolver) runResponseJob(class Class, lane loop.Lane, respond func(codec.Value), produce func() codec.Value) {
	var response codec.Value
	var workTime time.Duration
	r.ctx.Run(lane, func() {
		startTime := r.ctx.Elapsed()
		if body := produce(); body != nil {
			response = new(Encoded(codec.Encode(body)))
		}
		workTime = r.ctx.Elapsed() - startTime
	}, func() {
		r.uplink.chargeWork(class, lane, workTime)
		respond(response)
	})
}
