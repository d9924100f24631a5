// Package wan emulates a wide-area network on one Linux machine. Each node has a network
// namespace with a TUN device, and a router carries IP packets between the devices. So the
// nodes use the kernel's TCP with 1,500-byte packets, and share one queue per link.
package wan

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/internal/testing/lab/inject"
)

const (
	// maxQueueDelay is the backlog above which a link drops packets.
	maxQueueDelay = 100 * time.Millisecond
	// deliveryInterval is the resolution of all delays.
	deliveryInterval = time.Millisecond
	maxPacketBytes   = 1500
	// One writer delivers packetsPerWriter in about half of deliveryInterval.
	packetsPerWriter, maxWriters = 64, 8
	// The destination address ends an IPv4 header without options.
	destinationOffset, headerBytes = 16, 20
	subnet                         = "10.88.0.0/16"
)

// GetAddress returns the address of the host at hostIndex. The clients' host follows the nodes.
func GetAddress(hostIndex int) netip.Addr {
	address := netip.MustParsePrefix(subnet).Addr().As4()
	address[2], address[3] = byte((hostIndex+1)>>8), byte(hostIndex+1)
	return netip.AddrFrom4(address)
}

// link is one direction of a host's link.
type link struct{ busyUntil time.Time }

// enqueuePacket advances p.dueAt to the end of its transmission, or returns false if the queue
// is full. A rate of 0 is unlimited.
func (l *link) enqueuePacket(p *packet, mbitPerSecond float64) bool {
	delay := max(l.busyUntil.Sub(p.dueAt), 0)
	if delay > maxQueueDelay {
		return false
	}
	p.dueAt = p.dueAt.Add(delay + inject.ComputeDuration(8*int64(len(p.data)), mbitPerSecond*1e6))
	l.busyUntil = p.dueAt
	return true
}

type packet struct {
	data  []byte
	dueAt time.Time
}

type host struct {
	index            int
	device           io.ReadWriteCloser
	uplink, downlink link
	mutex            sync.Mutex
	// inFlight packets have not reached the downlink, and queued ones have not left it. Both
	// are sorted by dueAt.
	inFlight, queued []packet
}

func countDue(packets []packet, now time.Time) int {
	return sort.Search(len(packets), func(index int) bool { return packets[index].dueAt.After(now) })
}

func (h *host) addInFlight(p packet) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.inFlight = slices.Insert(h.inFlight, countDue(h.inFlight, p.dueAt), p)
}

// takeReceived returns the packets that the downlink has carried until now.
func (h *host) takeReceived(now time.Time, mbitPerSecond float64) (received []packet) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	arrivedCount := countDue(h.inFlight, now)
	for _, p := range h.inFlight[:arrivedCount] {
		if h.downlink.enqueuePacket(&p, mbitPerSecond) {
			h.queued = append(h.queued, p)
		}
	}
	receivedCount := countDue(h.queued, now)
	received, h.queued, h.inFlight = h.queued[:receivedCount], h.queued[receivedCount:], h.inFlight[arrivedCount:]
	return received
}

type router struct {
	hosts         map[netip.Addr]*host
	getConditions func() *inject.Conditions
}

// RoutePackets carries packets between devices, which are indexed by host, until ctx ends. It
// closes them.
func RoutePackets(ctx context.Context, devices []io.ReadWriteCloser, getConditions func() *inject.Conditions) error {
	r := &router{hosts: map[netip.Addr]*host{}, getConditions: getConditions}
	for index, device := range devices {
		r.hosts[GetAddress(index)] = &host{index: index, device: device}
	}
	group, groupCtx := errgroup.WithContext(ctx)
	for _, h := range r.hosts {
		context.AfterFunc(groupCtx, func() { h.device.Close() })
		group.Go(func() error { return r.readPackets(h) })
		group.Go(func() error { return r.writePackets(groupCtx, h) })
	}
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

func (r *router) readPackets(source *host) error {
	buffer := make([]byte, maxPacketBytes)
	for {
		sizeBytes, err := source.device.Read(buffer)
		if err != nil {
			return fmt.Errorf("read the device of host %d: %w", source.index, err)
		}
		target := r.hosts[netip.AddrFrom4([4]byte(buffer[destinationOffset:headerBytes]))]
		if isIPv4 := sizeBytes >= headerBytes && buffer[0]>>4 == 4; isIPv4 && target != nil {
			r.sendPacket(source, target, packet{data: bytes.Clone(buffer[:sizeBytes]), dueAt: time.Now()})
		}
	}
}

func (r *router) sendPacket(source, target *host, p packet) {
	conditions := r.getConditions()
	path := conditions.FindImpairment(source.index, target.index)
	isSent := source.uplink.enqueuePacket(&p, conditions.Nodes[source.index].Limits.LinkMbitPerSecond)
	if isSent && !path.IsBlocked && rand.Float64() >= path.LossRatio {
		p.dueAt = p.dueAt.Add(path.Delay)
		target.addInFlight(p)
	}
}

func (r *router) writePackets(ctx context.Context, target *host) error {
	for ticks := time.Tick(deliveryInterval); ctx.Err() == nil; <-ticks {
		limits := r.getConditions().Nodes[target.index].Limits
		if err := target.deliverPackets(target.takeReceived(time.Now(), limits.LinkMbitPerSecond)); err != nil {
			return fmt.Errorf("write the device of host %d: %w", target.index, err)
		}
	}
	return nil
}

// deliverPackets keeps the order of each source's packets. A write runs the receiver's TCP, so a single
// writer would serialize the receipts of all clients, which share one host.
func (h *host) deliverPackets(packets []packet) error {
	writerCount := min(1+len(packets)/packetsPerWriter, maxWriters)
	writeShare := func(writerIndex int) error {
		for _, p := range packets {
			if int(p.data[destinationOffset-1])%writerCount != writerIndex { // The last byte of the source address.
				continue
			}
			if _, err := h.device.Write(p.data); err != nil {
				return err
			}
		}
		return nil
	}
	var others errgroup.Group
	for writerIndex := 1; writerIndex < writerCount; writerIndex++ {
		others.Go(func() error { return writeShare(writerIndex) })
	}
	return cmp.Or(writeShare(0), others.Wait())
}
