package p2p

import (
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const (
	// maxPacedDials limits concurrent dials. A dial counts for dialTick until its hello is answered,
	// so that silent addresses do not delay the others, and for up to dialTimeout during TLS.
	maxPacedDials = 32
	dialTick      = 100 * time.Millisecond
	// Slow hellos indicate overloaded hosts, and extend both periods in proportion to their latency.
	helloLatencyFactor     = 4
	handshakeLatencyFactor = 16
	helloLatencyMaxAge     = 5 * time.Second

	// The backoff doubles for maxEagerAttempts attempts, up to 0.8 s ± 25%.
	initialBackoff   = 100 * time.Millisecond
	maxEagerAttempts = 3

	// Further attempts are probes, which share one rate limit: their cost does not depend on the number
	// of dead peers. A successful probe indicates a healed partition and lifts the limit for recoveryPeriod.
	maxProbesPerSecond = 5
	maxProbeBurst      = 4
	recoveryPeriod     = 3 * time.Second

	// minStableDuration is the lifetime from which a connection resets the backoff when it closes.
	minStableDuration = 5 * time.Second
	// selfRecheckInterval applies to an address of the local instance, which a failover can reassign.
	selfRecheckInterval = 30 * time.Second
)

type endpoint struct {
	key     ed25519.PublicKey
	address string
}

// dialTarget is the dial state of one address. dialer.mutex guards all fields but endpoint.
type dialTarget struct {
	endpoint
	// peer.Instance is the instance that answered the last dial, if isIdentified.
	peer           wire.Peer
	isIdentified   bool
	isDialing      bool
	hasWarned      bool
	attemptCount   int
	nextDialAt     time.Time
	phaseStartedAt time.Time
	// hasFailed and failureCount change only between dials, so a dial reads them without the mutex.
	hasFailed    bool
	failureCount int
}

// dialer dials every address whose instance is unknown or not connected.
type dialer struct {
	mesh                      *Mesh
	wakeup                    chan struct{}
	probeLimiter              *rate.Limiter
	dialCount, handshakeCount atomic.Uint64
	spacing                   dialSpacing

	mutex         sync.Mutex
	targets       []*dialTarget
	urgentNodes   []types.NodeID
	recoveryUntil time.Time
	lastDialAt    time.Time
	// helloLatency is a moving average, last updated at lastHelloAt.
	helloLatency time.Duration
	lastHelloAt  time.Time
}

func newDialer(m *Mesh) *dialer {
	return &dialer{mesh: m, spacing: dialSpacing{minQueueDelay: initialQueueDelay}, wakeup: make(chan struct{}, 1), probeLimiter: rate.NewLimiter(maxProbesPerSecond, maxProbeBurst)}
}

// setTargetsLocked keeps the state of the addresses that remain listed.
func (d *dialer) setTargetsLocked(entries []Entry) {
	existing := make(map[endpoint]*dialTarget, len(d.targets))
	for _, target := range d.targets {
		existing[target.endpoint] = target
	}
	d.targets = make([]*dialTarget, 0, len(entries))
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
		}
	}
	notifyChannel(d.wakeup)
}

// SetUrgentNodes replaces the few nodes that are needed next. Only their own backoff delays their dials.
func (m *Mesh) SetUrgentNodes(nodes []types.NodeID) {
	m.dialer.mutex.Lock()
	defer m.dialer.mutex.Unlock()
	m.dialer.urgentNodes = nodes
	notifyChannel(m.dialer.wakeup)
}

// scheduleRedial is called when c has closed or stalled.
func (d *dialer) scheduleRedial(c *connection) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, target := range d.targets {
		if target.peer == c.peer && time.Since(c.openedAt) >= minStableDuration {
			target.attemptCount = 0
		}
	}
	notifyChannel(d.wakeup)
}

func (d *dialer) scheduleDials() {
	timer := time.NewTimer(selfRecheckInterval)
	defer timer.Stop()
	for d.mesh.ctx.Err() == nil {
		timer.Reset(d.startDueDials(time.Now()))
		select {
		case <-d.mesh.ctx.Done():
		case <-d.wakeup:
		case <-timer.C:
		}
	}
}

// startDueDials starts the dials that the limits allow, and returns the delay until the next pass.
func (d *dialer) startDueDials(now time.Time) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return min(d.startUrgentDialsLocked(now), d.startPacedDialsLocked(now))
}

func (d *dialer) needsDialLocked(target *dialTarget) bool {
	return !target.isDialing && (!target.isIdentified || !d.mesh.hasWorkingConnection(target.peer))
}

func (d *dialer) startUrgentDialsLocked(now time.Time) time.Duration {
	delay := selfRecheckInterval
	for _, target := range d.targets {
		if !slices.Contains(d.urgentNodes, target.peer.Node) || !d.needsDialLocked(target) {
			continue
		}
		if !now.Before(target.nextDialAt) {
			d.startDialLocked(target, now)
		}
		delay = min(delay, target.nextDialAt.Sub(now))
	}
	return delay
}

func (d *dialer) startPacedDialsLocked(now time.Time) time.Duration {
	if now.Sub(d.lastHelloAt) > helloLatencyMaxAge {
		d.helloLatency = 0
	}
	interval := d.spacing.getInterval(now)
	if remaining := d.lastDialAt.Add(interval).Sub(now); remaining > 0 {
		return remaining
	}
	availableCount := maxPacedDials
	for _, target := range d.targets {
		if target.isDialing && now.Sub(target.phaseStartedAt) < d.getPacingPeriodLocked(target) {
			availableCount--
		}
	}
	delay := selfRecheckInterval
	var probes []*dialTarget
	for _, target := range d.targets {
		if availableCount <= 0 {
			return dialTick
		}
		if !d.needsDialLocked(target) {
			continue
		}
		delay = min(delay, max(target.nextDialAt.Sub(now), dialTick))
		switch {
		case now.Before(target.nextDialAt):
		case target.attemptCount < maxEagerAttempts || now.Before(d.recoveryUntil):
			if d.startDialLocked(target, now); interval > 0 {
				return interval
			}
			availableCount--
		default:
			probes = append(probes, target)
		}
	}
	for len(probes) > 0 && d.probeLimiter.AllowN(now, 1) {
		oldest := slices.MinFunc(probes, func(a, b *dialTarget) int { return a.nextDialAt.Compare(b.nextDialAt) })
		d.startDialLocked(oldest, now)
		probes = slices.DeleteFunc(probes, func(target *dialTarget) bool { return target == oldest })
	}
	return delay
}

func (d *dialer) getPacingPeriodLocked(target *dialTarget) time.Duration {
	if target.isIdentified {
		return max(dialTimeout, handshakeLatencyFactor*d.helloLatency)
	}
	return max(dialTick, helloLatencyFactor*d.helloLatency)
}

func (d *dialer) startDialLocked(target *dialTarget, now time.Time) {
	isProbe := target.attemptCount >= maxEagerAttempts
	backoff := initialBackoff << target.attemptCount
	target.attemptCount = min(target.attemptCount+1, maxEagerAttempts)
	target.nextDialAt = now.Add(backoff*3/4 + rand.N(backoff/2))
	target.isDialing, target.isIdentified, target.phaseStartedAt = true, false, now
	d.lastDialAt = now
	d.dialCount.Add(1)
	d.mesh.goroutines.Go(func() { d.finishDial(target, isProbe, d.dialAddress(target, isProbe)) })
}

func (d *dialer) recordHello(target *dialTarget, remote identity, latency, roundTrip time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	target.peer.Instance, target.isIdentified = remote.Instance, true
	target.phaseStartedAt, d.lastHelloAt = time.Now(), time.Now()
	d.helloLatency += (min(latency, dialTimeout) - d.helloLatency) / 8
	if roundTrip > 0 {
		d.spacing.addSample(d.lastHelloAt, latency-roundTrip)
	}
	if remote == d.mesh.identity {
		target.nextDialAt = time.Now().Add(selfRecheckInterval)
	}
}

func (d *dialer) finishDial(target *dialTarget, isProbe bool, err error) {
	failed := err != nil && !errors.Is(err, errRedundant)
	log := d.mesh.config.Logger.Debug
	d.mutex.Lock()
	if isProbe && target.hasFailed && !failed {
		if now := time.Now(); now.After(d.recoveryUntil) {
			d.spacing.startSlowly(now)
		}
		d.recoveryUntil = time.Now().Add(recoveryPeriod)
	}
	shouldLog := failed && !target.hasFailed
	if failed {
		target.failureCount++
	}
	_, isUnresolved := errors.AsType[*net.DNSError](err)
	if needsOperator := isUnresolved || errors.Is(err, errProtocol); needsOperator && !target.hasWarned {
		log, shouldLog, target.hasWarned = d.mesh.logWarning, true, true
	}
	target.isDialing, target.hasFailed, target.hasWarned = false, failed, failed && target.hasWarned
	d.mutex.Unlock()
	if shouldLog {
		log("cannot connect to peer", "address", target.address, "error", err)
	}
	notifyChannel(d.wakeup)
}
