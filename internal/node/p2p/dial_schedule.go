package p2p

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"net"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"marlowe.example/marrow/internal/base/backoff"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const (
	// The backoff doubles for maxEagerAttempts attempts, up to 0.8 s ± 25%. Retries also need the retryBudget, unless they are urgent.
	initialBackoff   = 100 * time.Millisecond
	maxEagerAttempts = 3

	// minStableDuration is the lifetime from which a connection resets the backoff when it closes.
	minStableDuration = 5 * time.Second
	// selfRecheckInterval applies to an address of the local instance, which a failover can reassign.
	selfRecheckInterval = 30 * time.Second
	// minPassInterval combines the events of a mass failure into few passes over the addresses.
	minPassInterval = 50 * time.Millisecond
)

type endpoint struct {
	key     ed25519.PublicKey
	address string
}

// dialTarget is the dial state of one address. dialer.mutex guards all fields but endpoint.
type dialTarget struct {
	endpoint
	// peer.Instance is the instance that answered the last dial, if isIdentified.
	peer         wire.Peer
	isIdentified bool
	isConnected  bool
	// isSuspect says that a connection to the node is open but may be dead. isNeeded and isSurveyed are from the plan.
	isSuspect, isNeeded, isSurveyed bool
	// isUnreachable says that a dial has failed since the address was last connected.
	isUnreachable bool
	isDialing     bool
	hasWarned     bool
	attemptCount  int
	nextDialAt    time.Time
	// hasFailed and failureCount change only between dials, so a dial reads them without the mutex.
	hasFailed    bool
	failureCount int
	// lastUnlisted, nextUnlistedAt and isSyncSourceNext belong to the running dial.
	lastUnlisted     identity
	nextUnlistedAt   time.Time
	isSyncSourceNext bool
}

// dialer dials every needed address whose instance is not connected.
type dialer struct {
	mesh                      *Mesh
	wakeup                    chan struct{}
	handshakeSlots            *semaphore.Weighted
	dialCount, handshakeCount atomic.Uint64

	mutex sync.Mutex
	// targets are in random order, so that nodes that start together dial different peers.
	targets       []*dialTarget
	targetsByNode map[types.NodeID][]*dialTarget
	plan          wire.DialPlan
	retries       retryBudget
	nextSurveyAt  time.Time
}

func newDialer(m *Mesh) *dialer {
	return &dialer{mesh: m, wakeup: make(chan struct{}, 1), handshakeSlots: semaphore.NewWeighted(maxOutboundHandshakes)}
}

// setTargetsLocked keeps the state of the addresses that remain listed.
func (d *dialer) setTargetsLocked(entries []Entry) {
	existing := make(map[endpoint]*dialTarget, len(d.targets))
	for _, target := range d.targets {
		existing[target.endpoint] = target
	}
	d.targets, d.targetsByNode = nil, make(map[types.NodeID][]*dialTarget, len(entries))
	for _, entry := range entries {
		addresses, overridden := d.mesh.config.DialOverrides[entry.Node]
		if !overridden {
			addresses = entry.Addresses
		}
		for _, address := range addresses {
			target := existing[endpoint{entry.Key, address}]
			if target == nil {
				target = &dialTarget{endpoint: endpoint{entry.Key, address}}
			}
			target.peer.Node = entry.Node
			d.targets = append(d.targets, target)
			d.targetsByNode[entry.Node] = append(d.targetsByNode[entry.Node], target)
		}
		d.updateConnectedLocked(entry.Node)
	}
	d.applyPlanLocked()
	rand.Shuffle(len(d.targets), func(left, right int) {
		d.targets[left], d.targets[right] = d.targets[right], d.targets[left]
	})
	notifyChannel(d.wakeup)
}

// SetDialPlan replaces the nodes that are dialed. The caller must not modify plan afterwards.
func (m *Mesh) SetDialPlan(plan wire.DialPlan) {
	m.dialer.mutex.Lock()
	defer m.dialer.mutex.Unlock()
	if !reflect.DeepEqual(plan, m.dialer.plan) {
		m.dialer.plan = plan
		m.dialer.applyPlanLocked()
		m.setNeedsSyncSources(plan.NeedsSyncSources)
		notifyChannel(m.dialer.wakeup)
	}
}

func (d *dialer) applyPlanLocked() {
	for _, target := range d.targets {
		target.isNeeded, target.isSurveyed = d.plan.IsNeeded(target.peer.Node), d.plan.IsSurveyed(target.peer.Node)
	}
}

// handleConnectionChange is called when c has opened, closed, stalled or resumed.
func (d *dialer) handleConnectionChange(c *connection) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.updateConnectedLocked(c.peer.Node)
	for _, target := range d.targetsByNode[c.peer.Node] {
		if target.isConnected {
			continue
		}
		if time.Since(c.openedAt) >= minStableDuration && !target.isDialing {
			target.attemptCount, target.hasFailed = 0, false
		}
		if target.isNeeded || target.isSuspect || target.isSurveyed {
			notifyChannel(d.wakeup)
		}
	}
}

func (d *dialer) scheduleDials() {
	timer := time.NewTimer(selfRecheckInterval)
	defer timer.Stop()
	for d.mesh.ctx.Err() == nil {
		timer.Reset(d.startDueDials(time.Now()))
		time.Sleep(minPassInterval)
		select {
		case <-d.mesh.ctx.Done():
		case <-d.wakeup:
		case <-timer.C:
		}
	}
}

// startDueDials returns the delay until the next pass.
func (d *dialer) startDueDials(now time.Time) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.retries.advance(now, int(d.mesh.openCount.Load()))
	delay := selfRecheckInterval
	var retries, surveyed []*dialTarget
	for _, target := range d.targets {
		// A suspect connection counts as a need, because the replica would keep using it.
		switch isNeeded := target.isNeeded || target.isSuspect; {
		case target.isDialing || target.isConnected:
		case !isNeeded && target.isSurveyed:
			surveyed = append(surveyed, target)
		case !isNeeded:
			target.attemptCount = 0
		case target.attemptCount > 0 && !d.plan.Urgent.Has(target.peer.Node):
			retries = append(retries, target)
		case now.Before(target.nextDialAt):
			delay = min(delay, target.nextDialAt.Sub(now))
		default:
			d.startDialLocked(target, now)
		}
	}
	return min(delay, d.startRetriesLocked(retries, now), d.startSurveyDialsLocked(surveyed, now))
}

// startRetriesLocked prefers the targets with few attempts, and returns the delay until the next pass.
func (d *dialer) startRetriesLocked(targets []*dialTarget, now time.Time) time.Duration {
	delay := selfRecheckInterval
	due := slices.DeleteFunc(targets, func(target *dialTarget) bool {
		remaining := target.nextDialAt.Sub(now)
		if remaining > 0 {
			delay = min(delay, remaining)
		}
		return remaining > 0
	})
	slices.SortFunc(due, func(left, right *dialTarget) int {
		return cmp.Or(cmp.Compare(left.attemptCount, right.attemptCount), left.nextDialAt.Compare(right.nextDialAt))
	})
	startedCount := d.retries.takeRetries(len(due))
	for _, target := range due[:startedCount] {
		d.startDialLocked(target, now)
	}
	if startedCount < len(due) {
		delay = 0
	}
	return max(delay, d.retries.getDelay())
}

// startSurveyDialsLocked takes the unconnected targets that are only surveyed, and returns the delay until the next pass.
// It leaves each with eager attempts, in case it becomes needed.
func (d *dialer) startSurveyDialsLocked(targets []*dialTarget, now time.Time) time.Duration {
	var oldestFailed *dialTarget
	for _, target := range targets {
		if target.attemptCount == 0 {
			d.startDialLocked(target, now)
		} else {
			target.attemptCount, oldestFailed = 1, selectOlder(oldestFailed, target)
		}
	}
	if oldestFailed == nil {
		return selfRecheckInterval
	}
	if !now.Before(d.nextSurveyAt) {
		d.nextSurveyAt = now.Add(d.retries.scaleInterval(wire.SurveyRetryInterval))
		d.startDialLocked(oldestFailed, now)
	}
	return d.nextSurveyAt.Sub(now)
}

// selectOlder returns the target that has been due for longer. oldest may be nil.
func selectOlder(oldest, target *dialTarget) *dialTarget {
	if oldest == nil || target.nextDialAt.Before(oldest.nextDialAt) {
		return target
	}
	return oldest
}

// updateConnectedLocked takes all addresses of node as connected if it has as many connected
// instances. Otherwise every inbound connection would cost a dial that only identifies the instance.
func (d *dialer) updateConnectedLocked(node types.NodeID) {
	targets := d.targetsByNode[node]
	hasAllInstances, isSuspect := d.mesh.countWorkingConnections(node) >= len(targets), d.mesh.hasSuspectConnection(node)
	for _, target := range targets {
		target.isConnected = hasAllInstances || (target.isIdentified && d.mesh.hasWorkingConnection(target.peer))
		if target.isSuspect = isSuspect; target.isConnected && target.isUnreachable {
			target.isUnreachable = false
			d.retries.addCredit(retriesPerRecovery)
			notifyChannel(d.wakeup)
		}
	}
}

func (d *dialer) startDialLocked(target *dialTarget, now time.Time) {
	delay := backoff.Policy{Initial: initialBackoff, Max: backoff.Unlimited}.GetDelay(target.attemptCount)
	if d.plan.Urgent.Has(target.peer.Node) {
		delay = d.retries.scaleInterval(delay)
	}
	target.attemptCount = min(target.attemptCount+1, maxEagerAttempts)
	target.nextDialAt = now.Add(delay/4 + backoff.ApplyJitter(delay))
	target.isDialing, target.isIdentified = true, false
	d.dialCount.Add(1)
	d.mesh.goroutines.Go(func() { d.finishDial(target, d.dialAddress(target)) })
}

func (d *dialer) recordHello(target *dialTarget, remote identity) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	target.peer.Instance, target.isIdentified = remote.Instance, true
	if remote == d.mesh.identity {
		target.nextDialAt = time.Now().Add(selfRecheckInterval)
	}
}

func (d *dialer) finishDial(target *dialTarget, err error) {
	failed := err != nil && !errors.Is(err, errRedundant)
	log := d.mesh.config.Logger.Debug
	d.mutex.Lock()
	shouldLog := failed && !target.hasFailed
	if failed {
		target.failureCount, target.isUnreachable = target.failureCount+1, true
	}
	_, isUnresolved := errors.AsType[*net.DNSError](err)
	if needsOperator := isUnresolved || errors.Is(err, errProtocol); needsOperator && !target.hasWarned {
		log, shouldLog, target.hasWarned = d.mesh.logWarning, true, true
	}
	target.isDialing, target.hasFailed, target.hasWarned = false, failed, failed && target.hasWarned
	if d.updateConnectedLocked(target.peer.Node); !target.isConnected {
		notifyChannel(d.wakeup)
	}
	d.mutex.Unlock()
	if shouldLog {
		log("cannot connect to peer", "address", target.address, "error", err)
	}
}
