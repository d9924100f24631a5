package recovery

import (
	"math/rand/v2"
	"time"

	"marlowe.example/marrow/internal/base/assert"
	"marlowe.example/marrow/internal/replica/consensus/verified"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/tuning"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Connections tells which validators can be asked.
type Connections interface {
	FindPreferred(node types.NodeID) (wire.Peer, bool)
	FindReachable(node types.NodeID) (wire.Peer, bool)
	IsActive(node types.NodeID) bool
}

// NewConnections returns the components of table that implement Connections.
func NewConnections(table *peers.Table) Connections {
	return struct {
		*peers.Table
		peers.Routes
		*peers.Claims
	}{table, table.Routes, table.Claims}
}

// Input is the state of the process when an event occurs.
type Input struct {
	Now time.Duration
	// RoundTrip is the typical one.
	RoundTrip time.Duration
	// Role names the step: RoleSyncing and RoleStandby are V3.1, and RoleRecovering
	// V3.2 and V3.3.
	Role peers.Role
	Self types.NodeID
	// IsValidator says that the own keys vote in the current era.
	IsValidator bool
	// IsCurrent says that the state is known to be current (rule V2).
	IsCurrent bool
	// NeedsOtherReplier says that IsCurrent counts only beside the reply of another validator.
	NeedsOtherReplier bool
	Turn              schedule.Turn
	Status            *verified.Status
	// NextSet, unless nil, is that of an era that may have begun, and in which the key may have signed.
	NextSet *types.ValidatorSet
	// MustYield says that the process cannot sign, and that another instance of its key could.
	MustYield bool
	// HasPrecedingInstance says that the own key is a quorum, and that a connected instance of it has precedence (rule V4).
	HasPrecedingInstance bool
	// InstanceRoleAge is the maximum age of the roles that HasPrecedingInstance is based on.
	InstanceRoleAge time.Duration
	// Pairs are the validators that have registered several addresses.
	Pairs types.Bitmap
	// StoredHeight and ProvenHeight, unless zero, name missing blocks that are final: by the own checkpoint
	// or stored proofs, and by a peer's verified proof.
	StoredHeight, ProvenHeight uint64
}

// CanUseRelays reports whether queries may travel in envelopes. Those of a failover pair may not: a
// validator that is connected to neither instance cannot tell whether the other is alive (rule V4).
func (in Input) CanUseRelays() bool { return in.Role != peers.RoleStandby && !in.Pairs.Has(in.Self) }

// Actions are what the caller must do after Advance.
type Actions struct {
	// Role is the role to take. If it is new, Advance must be called again.
	Role peers.Role
	// Query is the encoded message for Recipients.
	Query      []byte
	Recipients []wire.Peer
	// Unreachable validators need a search for relays.
	Unreachable []types.NodeID
}

// Recovery is the progress of one process through rules V3 and V4. It is a state machine with no effects or clock.
type Recovery struct {
	slot        time.Duration
	tuning      *tuning.Recovery
	random      *rand.Rand
	connections Connections

	query *query
	// outdatedQueryCount counts the second queries of this recovery that hasOutdatedReplies has rejected.
	outdatedQueryCount int
	// nextStandbyQueryAt limits the restarts of rule V3 to one per ResendInterval. Each skips two
	// views without delay, and the second query can make the process a standby again.
	nextStandbyQueryAt time.Duration
	// lastSkippedView is w+1, the last view in which the key may have signed.
	lastSkippedView types.View
	approvalFloor   uint64
	// answeredInstances has the instance of each validator that last replied.
	answeredInstances map[types.NodeID]answeredInstance
}

// New returns the state of a process that has just started.
func New(slot time.Duration, values *tuning.Recovery, random *rand.Rand, connections Connections) *Recovery {
	return &Recovery{
		slot: slot, tuning: values, random: random, connections: connections,
		answeredInstances: map[types.NodeID]answeredInstance{},
	}
}

// Restart discards the query.
func (r *Recovery) Restart() { r.query = nil }

// GetLastSkippedView returns the last view in which an earlier process may have signed.
func (r *Recovery) GetLastSkippedView() types.View { return r.lastSkippedView }

// GetApprovalFloor returns the lowest source round that may be approved (rule V3.4).
func (r *Recovery) GetApprovalFloor() uint64 { return r.approvalFloor }

// MustSkip reports whether the process may neither propose nor approve in view, whatever
// its role (rules 10 and V3).
func (r *Recovery) MustSkip(view types.View) bool {
	return view <= r.lastSkippedView || view == types.FirstView(view.Era())
}

// Advance returns the actions that are due.
func (r *Recovery) Advance(in Input) Actions {
	if in.HasPrecedingInstance {
		// Replies from before that instance's last signature must not count for a takeover.
		r.query = nil
		return Actions{Role: peers.RoleStandby}
	}
	if r.query != nil {
		r.query.recordInput(in)
	}
	if role := r.chooseRole(in); role == peers.RoleActive && in.Role == peers.RoleRecovering && r.hasOutdatedReplies(in) {
		r.query = nil
		r.outdatedQueryCount++
	} else if role != in.Role {
		r.query, r.outdatedQueryCount = nil, 0
		return Actions{Role: role}
	}
	if r.renewQuery(in); r.query == nil {
		return Actions{Role: in.Role}
	}
	recipients, unreachable := r.listRecipients(in)
	return Actions{Role: in.Role, Query: r.query.payload, Recipients: recipients, Unreachable: r.selectSearchTargets(in, unreachable)}
}

func (r *Recovery) chooseRole(in Input) peers.Role {
	switch q := r.query; {
	case in.Role == peers.RoleObserver && in.IsValidator:
		return peers.RoleSyncing
	case in.Role != peers.RoleSyncing && !in.IsValidator:
		return peers.RoleObserver
	case in.MustYield && in.Role.CanVote():
		return peers.RoleStandby
	case q == nil:
		return in.Role
	case in.Role != peers.RoleStandby && q.set.ExceedsThird(q.set.SumStake(q.duplicates)):
		return peers.RoleStandby
	case in.Role == peers.RoleActive, q.set.Era() != in.Turn.Set.Era(), !q.canEnd(in):
		return in.Role
	case !in.IsValidator:
		return peers.RoleObserver
	case !q.isSecond:
		r.lastSkippedView = in.Turn.View + 1
		return peers.RoleRecovering
	case in.InstanceRoleAge > in.Now-q.startedAt:
		return in.Role // Another instance may have entered RoleRecovering concurrently.
	default:
		assert.That(in.Turn.View > r.lastSkippedView, "recovery ends in view %d, which it must skip", in.Turn.View)
		// The highest round is 2p, or 2p+1 if view p has a certificate(F) (rule V3.4).
		r.approvalFloor = in.Status.GetHighestRound()
		return peers.RoleActive
	}
}

// renewQuery starts, restarts or drops the query.
func (r *Recovery) renewQuery(in Input) {
	q, isRecovering := r.query, in.Role == peers.RoleRecovering
	if q == nil {
		isStandbyDue := in.Role == peers.RoleStandby && in.Now >= r.nextStandbyQueryAt
		if isStandbyDue {
			r.nextStandbyQueryAt = in.Now + r.tuning.ResendInterval
		}
		if in.Role == peers.RoleSyncing || isStandbyDue || (isRecovering && in.Turn.View > r.lastSkippedView) {
			r.startQuery(in)
		}
		return
	}
	switch age := in.Now - q.startedAt; {
	case in.Role == peers.RoleActive:
		// The query only checks a `duplicate`.
		if age > r.tuning.ResendInterval {
			r.query = nil
		}
	case q.set.Era() != in.Turn.Set.Era():
		// A sync passes many eras, and each restart is a message to every validator.
		if age > r.tuning.RestartDelay {
			r.startQuery(in)
		}
	case in.Role == peers.RoleStandby && len(q.duplicates) > 0 && age >= r.tuning.ResendInterval:
		r.startQuery(in)
	case len(q.uncounted) > 0 && age >= q.minDuration && r.needsRepetition(age):
		r.startQuery(in)
		r.query.minDuration = max(r.query.minDuration, q.minDuration+r.tuning.RestartDelay)
	}
}

// needsRepetition reports whether the uncounted replies would complete the query (rule V3.3). After ResendInterval
// it suffices that they would make a quorum, because only such a query asks for confirmations and notices them.
func (r *Recovery) needsRepetition(age time.Duration) bool {
	q := r.query
	repliers, set := q.counted.Union(q.uncounted), q.selectDecidingEra().set
	if q.isComplete(repliers) {
		return !q.isComplete(q.counted)
	}
	return age >= q.minDuration+r.tuning.ResendInterval && set.IsQuorum(set.SumStake(repliers)) && !set.IsQuorum(set.SumStake(q.counted))
}
