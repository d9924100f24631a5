package sim

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/slashing/enforcer"
	"marlowe.example/marrow/internal/replica/wire"
)

// The costs under Limits.CoreCount. A transfer that a host receives, relays and executes costs
// about the cpu_us_per_transfer of docs/performance.md.
const (
	// messageCost and byteCost apply to sending and to receiving: system calls, TLS and hashing.
	messageCost, byteCost = 15 * time.Microsecond, 3 * time.Nanosecond
	// transferCost covers verification, execution and storage.
	transferCost = 5 * time.Microsecond
	// admissionCost and refusalCost apply to each transfer that a client submits.
	admissionCost, refusalCost = 10 * time.Microsecond, 2 * time.Microsecond
	// typicalTransferBytes converts bytes to transfers.
	typicalTransferBytes = 160
	// timeSlice is how long a job runs before the loop and the other lanes get the CPU.
	timeSlice = 10 * time.Millisecond
	// maxCPUBacklog stands for the timers that a saturated loop would run less often.
	maxCPUBacklog = Slot / 2
)

func computeMessageCost(message *Message) time.Duration {
	return messageCost + time.Duration(len(message.Payload))*byteCost
}

// chargeCPU returns the delay until h has done its earlier work and then work of cost.
func (h *Host) chargeCPU(cost time.Duration) time.Duration {
	now := h.cluster.Elapsed()
	h.devices.cpu.busyUntil = min(h.devices.cpu.busyUntil, now+maxCPUBacklog)
	return h.devices.cpu.reserve(now, int(cost), h.Limits.CoreCount*float64(time.Second)) - now
}

// receiveMessage dispatches message once the CPU has read it. As in a node, connections are
// served round-robin, and a peer that exceeds its budget is not read from.
func (e *endpoint) receiveMessage(message *Message) {
	if e.owner.host.Limits.CoreCount == 0 && len(e.inbox) == 0 {
		e.owner.runCallback(func() { e.dispatchMessage(message) })
	} else if e.inbox = append(e.inbox, message); len(e.inbox) == 1 {
		e.readInbox()
	}
}

func (e *endpoint) readInbox() {
	p, message := e.owner, e.inbox[0]
	delay := max(p.host.chargeCPU(computeMessageCost(message)), p.replica.Context.GetThrottleDelay(message.From.Node))
	p.After(delay, func() {
		if !e.isOpen {
			return
		}
		if slices.Contains(enforcer.Kinds, message.Kind) {
			p.unindexedBytes += len(message.Payload)
		} else if message.Kind.Priority() != wire.PriorityConsensus {
			p.unexecutedBytes += len(message.Payload)
		}
		e.dispatchMessage(message)
		if e.inbox = e.inbox[1:]; len(e.inbox) > 0 {
			e.readInbox()
		}
	})
}

// takeJobCost returns the cost of a new job on lane. Jobs are opaque, so the next one that can
// verify or execute pays for the bulk data that has arrived, as if all of it were transfers.
// Votes and evidence cost as much, on the slasher's lanes.
func (p *process) takeJobCost(lane loop.Lane) time.Duration {
	var sizeBytes int
	switch lane {
	case loop.LaneSignatures, loop.LaneExecute:
		sizeBytes, p.unexecutedBytes = p.unexecutedBytes, 0
	case loop.LaneSlasher, loop.LaneUnsolicited:
		sizeBytes, p.unindexedBytes = p.unindexedBytes, 0
	}
	return time.Duration(sizeBytes)*transferCost/typicalTransferBytes + messageCost
}

// spendCPU calls done after cost, which it spends in time slices.
func (p *process) spendCPU(cost time.Duration, done func()) {
	sliceCost := min(cost, time.Duration(p.host.Limits.CoreCount*float64(timeSlice)))
	if sliceCost == 0 {
		done()
		return
	}
	p.After(p.host.chargeCPU(sliceCost), func() { p.spendCPU(cost-sliceCost, done) })
}
