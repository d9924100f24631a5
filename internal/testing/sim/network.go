package sim

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// ackTimeout is how long a connection stays open with undelivered data.
const ackTimeout = 10 * Slot

// Message is one message from a host to another.
type Message struct {
	From, To *Host
	Kind     wire.Kind
	// Payload is shared with the sender: replace it instead of modifying it.
	Payload []byte
	// isVariant marks a message that the adversary has generated, and that may be malformed.
	isVariant bool
}

// endpoint is one end of a connection. Like the mesh, a connection delivers the
// messages of each priority in order, and loses messages only by closing.
type endpoint struct {
	owner  *process
	remote *endpoint
	isOpen bool
	// arrivalAt has the arrival time of the last message of each priority.
	arrivalAt [wire.PriorityCount]time.Duration
	// stalled messages have waited since stalledAt for the remote host.
	stalled   []*Message
	stalledAt time.Duration
	// tcp is nil until a message needs it.
	tcp *tcpStream
	// inbox has the received messages that wait for the CPU.
	inbox []*Message
	// receivedBytes counts the payloads of the dispatched messages.
	receivedBytes uint64
}

func (p *process) findEndpoint(peer wire.Peer) *endpoint {
	for _, local := range p.endpoints {
		if local.remote.owner.peer == peer {
			return local
		}
	}
	return nil
}

func (h *Host) canReach(other *Host) bool { return other.isPowered && h.cutCounts[other] == 0 }

func (e *endpoint) sendMessage(kind wire.Kind, payload []byte) {
	e.transmitMessage(&Message{Kind: kind, Payload: payload})
}

func (e *endpoint) sendVariant(kind wire.Kind, payload []byte) {
	e.transmitMessage(&Message{Kind: kind, Payload: payload, isVariant: true})
}

func (e *endpoint) transmitMessage(message *Message) {
	c, kind, payload := e.owner.cluster, message.Kind, message.Payload
	if !e.owner.allowEffect(Effect{Kind: kind}) {
		return
	}
	message.From, message.To = e.owner.host, e.remote.owner.host
	c.fingerprint = c.fingerprint*31 + uint64(c.Elapsed()) + uint64(message.To.index) + uint64(crc32.ChecksumIEEE(payload))
	if kind == wire.KindProposal {
		c.recordProposal(message)
	}
	if c.onSend != nil {
		c.onSend(message)
	}
	message.From.chargeCPU(computeMessageCost(message))
	switch {
	case slices.ContainsFunc(c.dropRules, func(isDropped *func(*Message) bool) bool { return (*isDropped)(message) }):
	case e.needsTCP():
		if e.tcp == nil {
			e.tcp = newTCPStream(e)
		}
		e.tcp.sendMessage(message)
	default:
		e.scheduleDelivery(message, c.drawDelay(c.config.Latency+message.From.ExtraDelay+message.To.ExtraDelay))
	}
}

// needsTCP reports whether the next message is simulated packet by packet.
func (e *endpoint) needsTCP() bool {
	return e.owner.cluster.config.Hardware != nil || e.tcp.hasUndeliveredData() ||
		e.owner.host.Limits.LinkBitsPerSecond > 0 || e.remote.owner.host.Limits.LinkBitsPerSecond > 0
}

// scheduleDelivery delivers message after delay, and after the earlier messages of its priority.
func (e *endpoint) scheduleDelivery(message *Message, delay time.Duration) {
	c, arrivalAt := e.owner.cluster, &e.arrivalAt[message.Kind.Priority()]
	*arrivalAt = max(*arrivalAt, c.Elapsed()+delay)
	c.Schedule(*arrivalAt-c.Elapsed(), func() { e.deliverMessage(message) })
}

func (e *endpoint) deliverMessage(message *Message) {
	switch {
	case len(e.stalled) > 0:
		e.stalled = append(e.stalled, message)
	case !message.From.canReach(message.To) || (!e.remote.isOpen && !message.To.canReach(message.From)):
		e.stalled, e.stalledAt = []*Message{message}, e.owner.cluster.Elapsed()
	case !e.remote.isOpen:
		e.closeEndpoint() // The remote host answers with a reset.
	default:
		e.remote.receiveMessage(message)
	}
}

func (e *endpoint) dispatchMessage(message *Message) {
	p := e.owner
	e.receivedBytes += uint64(len(message.Payload))
	if p.cluster.config.Trace != nil && message.Kind != wire.KindPresence {
		p.cluster.writeTrace("%v received %v from %v", message.To, message.Kind, message.From)
	}
	if p.adversary != nil && !p.adversary.interceptReceive(e, message) {
		return
	}
	err := p.replica.Context.Dispatch(e.remote.owner.peer, message.Kind, message.Payload)
	if message.isVariant {
		// The recipient's own decoder selects the valid variants. An adversary would not have sent
		// the others, so they close no connection.
		if err == nil && message.To.isCorrect() {
			p.cluster.Counters["variant_"+message.Kind.String()]++
		}
	} else if err != nil {
		if message.From.isCorrect() {
			p.cluster.reportViolation(PropertyNoFalseBlock, "%v refused a message from %v: %v", message.To, message.From, err)
		}
		e.closeEndpoint()
	} else if message.From.isCorrect() && message.To.isCorrect() && p.replica.Context.GetThrottleDelay(message.From.Node) > 0 {
		p.cluster.reportViolation(PropertyNoFalseBlock, "%v throttles %v after a %v message", message.To, message.From, message.Kind)
	}
}

// closeEndpoint tells the owner at once, and the remote end if it is reachable.
func (e *endpoint) closeEndpoint() {
	if !e.isOpen {
		return
	}
	p, c := e.owner, e.owner.cluster
	e.isOpen = false
	p.endpoints = slices.DeleteFunc(slices.Clone(p.endpoints), func(other *endpoint) bool { return other == e })
	p.runCallback(func() { p.replica.Peers.Remove(e.remote.owner.peer) })
	// The close can overtake messages, which stands for those still in the send queue.
	c.Schedule(c.drawDelay(c.config.Latency), func() {
		if p.host.isPowered && p.host.canReach(e.remote.owner.host) {
			e.remote.closeEndpoint()
		}
	})
}

// maintainConnections retransmits, times out and dials.
func (c *Cluster) maintainConnections() {
	running := c.listHosts((*Host).IsRunning)
	for _, h := range running {
		if h.IsRunning() {
			for _, local := range h.process.endpoints {
				local.retransmitStalled()
			}
		}
	}
	c.dialHosts(running)
}

func (e *endpoint) retransmitStalled() {
	stalled, stalledAt := e.stalled, e.stalledAt
	if len(stalled) > 0 && e.owner.cluster.Elapsed()-stalledAt > ackTimeout {
		e.closeEndpoint()
		return
	}
	if len(stalled) > 0 && e.owner.host.canReach(e.remote.owner.host) {
		e.stalled = nil
		for _, message := range stalled {
			e.deliverMessage(message)
		}
		e.stalledAt = stalledAt
	}
}

// isConnectedTo reports whether a message to other would be delivered now.
func (h *Host) isConnectedTo(other *Host) bool {
	local := h.process.findEndpoint(other.process.peer)
	return local != nil && local.remote.isOpen && h.canReach(other)
}

// canDial requires that the own ledger or checkpoint lists the other key, as the mesh does.
func (h *Host) canDial(other *Host) bool {
	nodes, _ := h.Replica().Trust.ListNodes()
	_, isListed := slices.BinarySearchFunc(nodes, other.Node, func(node ledger.Node, id types.NodeID) int { return cmp.Compare(node.ID, id) })
	return isListed && h.canReach(other)
}

func canConnect(first, second *Host) bool {
	return first.isResponsive() && second.isResponsive() && !first.isConnectedTo(second) && first.canDial(second) && second.canDial(first)
}

func connectHosts(first, second *Host) {
	if !canConnect(first, second) {
		return
	}
	dialer := &endpoint{owner: first.process, isOpen: true}
	dialer.remote = &endpoint{owner: second.process, isOpen: true, remote: dialer}
	for _, local := range []*endpoint{dialer, dialer.remote} {
		p, peer := local.owner, local.remote.owner.peer
		if replaced := p.findEndpoint(peer); replaced != nil {
			replaced.closeEndpoint()
		}
		p.endpoints = append(p.endpoints, local)
		p.runCallback(func() { p.replica.Peers.Add(peer) })
	}
}

// CutOneWay silently blocks all traffic from sources to targets until heal is called.
func (c *Cluster) CutOneWay(sources, targets []*Host) (heal func()) {
	addCuts := func(event string, count int) {
		c.recordEvent(event, sources, targets)
		for _, source := range sources {
			for _, target := range targets {
				source.cutCounts[target] += count
			}
		}
	}
	addCuts("cut", 1)
	return func() { addCuts("heal", -1) }
}

// Cut is CutOneWay in both directions.
func (c *Cluster) Cut(first, second []*Host) (heal func()) {
	healForward, healBackward := c.CutOneWay(first, second), c.CutOneWay(second, first)
	return func() {
		healForward()
		healBackward()
	}
}

// Isolate cuts hosts off from all other hosts.
func (c *Cluster) Isolate(hosts ...*Host) (heal func()) { return c.Cut(hosts, c.ListOthers(hosts...)) }

// ListOthers returns the hosts that are not in excluded.
func (c *Cluster) ListOthers(excluded ...*Host) []*Host {
	return c.listHosts(func(h *Host) bool { return !slices.Contains(excluded, h) })
}
