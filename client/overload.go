package client

import (
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/base/recentset"
	"marlowe.example/marrow/internal/base/throttle"
	"marlowe.example/marrow/types"
)

const (
	// throttleBurst covers the concurrent requests of one payment file.
	throttleBurst        = 256
	minRequestsPerSecond = 10
	minThrottlePeriod    = time.Second
	maxSubmitThrottles   = 4096
	refusalSlotCount     = 1 << 16
	// retriesIndex replaces the node's index in the key of the throttle for retries, which move between nodes.
	retriesIndex = -1
)

var errThrottled = apitypes.NewProblem(CodeOverloaded,
	"the client has not sent the request, because the node refuses this rate of submissions")

// throttleKey selects the submissions that share a throttle. Nodes limit each member and the retries separately.
type throttleKey struct {
	nodeIndex int
	// member is "" for requests with the transactions of several members.
	member string
}

// newThrottle returns a throttle for the problem overloaded. Other failures start
// no limit, so that the client returns from an outage at once.
func newThrottle(genesis *types.Genesis, isForRetries bool) *throttle.Throttle {
	config := throttle.Config{Period: minThrottlePeriod, Burst: throttleBurst, FloorPerSecond: minRequestsPerSecond}
	if config.HasSlowStart = isForRetries; genesis != nil {
		config.Period = max(genesis.SlotDuration(), minThrottlePeriod)
	}
	return throttle.New(config)
}

func (c *nodePool) getSubmitThrottle(key throttleKey) *throttle.Throttle {
	if existing, isFound := c.submitThrottles.Get(key); isFound {
		return existing
	}
	added := newThrottle(c.config.Genesis, key.nodeIndex == retriesIndex)
	if existing, isFound, _ := c.submitThrottles.PeekOrAdd(key, added); isFound {
		return existing
	}
	return added
}

// submissionLoad describes one request to the throttles.
type submissionLoad struct {
	member string
	cost   float64
	// hasOperation exempts the first attempt, because a node has a separate limit for operations.
	hasOperation bool
	// isRepeatedCall says that an earlier call with these transactions has ended with the problem overloaded.
	isRepeatedCall bool
}

// describeLoad keeps the admissions of small requests from paying for as many large ones.
func describeLoad(transactions []*outgoing) submissionLoad {
	const bytesPerCost, maxCost = 2 << 10, throttleBurst / maxConcurrentChunks
	load, sizeBytes := submissionLoad{member: string(transactions[0].raw.Member)}, 0
	for _, transaction := range transactions {
		raw := &transaction.raw
		if sizeBytes += len(raw.Bytes); string(raw.Member) != load.member {
			load.member = ""
		}
		load.hasOperation = load.hasOperation || raw.IsOperation || raw.HasApprovals()
	}
	load.cost = min(max(float64(sizeBytes)/bytesPerCost, 1), maxCost)
	return load
}

// locateRefusal returns the entry that is present if the last call that started with first has ended as overloaded.
// Until isOverloaded has been true once, that is the zero value.
func (c *nodePool) locateRefusal(first *outgoing, isOverloaded bool) recentset.Entry {
	if isOverloaded && c.refusedCalls.Load() == nil {
		c.refusedCalls.CompareAndSwap(nil, recentset.New(refusalSlotCount))
	}
	if refused := c.refusedCalls.Load(); refused != nil {
		return refused.Locate(first.raw.Signature()[:])
	}
	return recentset.Entry{}
}

// throttleNewRequest calls send, unless the attempt is a new request beyond what its node admits. It then fails as the
// node would. A retry has waited for its own throttle, and a node admits the repeat of a pending request.
func (c *nodePool) throttleNewRequest(current *attempt, load submissionLoad, send func() error) error {
	if current.followsOverload || current.followsAdmission || load.hasOperation {
		return send()
	}
	key := throttleKey{current.index, load.member}
	if load.isRepeatedCall {
		// The retries of a caller with its own policy must not take the place of new requests either.
		key.nodeIndex, current.followsOverload = retriesIndex, true
	}
	limit := c.getSubmitThrottle(key)
	if !limit.TryAcquire(load.cost) {
		return errThrottled
	}
	err := send()
	if err == nil {
		limit.RecordSuccess()
	} else if GetCode(err) == CodeOverloaded {
		limit.RecordRefusal(current.getRefusedCost(load.cost), current.startedAt)
	}
	return err
}

func (a *attempt) getRefusedCost(cost float64) float64 { return cost * (1 - a.completedRatio) }
