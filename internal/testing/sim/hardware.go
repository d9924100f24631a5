package sim

import "time"

// Hardware adds sites, TCP on every connection and disk speed to a cluster. It is for
// timing large clusters, so disks cannot lose power or be restored, and no
// deadline is checked.
type Hardware struct {
	// SiteRoundTrip and LossRatio, per packet and direction, apply between sites.
	SiteRoundTrip time.Duration
	LossRatio     float64
	// PacketBytes is TCP's maximum segment size. The default is that of 1,500-byte packets.
	PacketBytes int
	// Directory gets the hosts' files, which are too large for memory.
	Directory string
}

// Limits are a host's capacities. Zero is unlimited.
type Limits struct {
	// LinkBitsPerSecond applies to each direction.
	LinkBitsPerSecond float64
	// LossRatio of the packets from and to the host are dropped.
	LossRatio float64
	// CoreCount is the CPU time per second, at the costs in hardware_cpu.go.
	CoreCount float64
	// The limits of the disk apply only under Hardware.
	DiskBytesPerSecond, DiskOperationsPerSecond float64
}

// device serves requests in order at a limited rate.
type device struct{ busyUntil time.Duration }

// reserve returns when a request for amount, made at now, completes.
func (d *device) reserve(now time.Duration, amount int, amountPerSecond float64) time.Duration {
	if amountPerSecond == 0 {
		return now
	}
	d.busyUntil = max(d.busyUntil, now) + time.Duration(float64(amount)/amountPerSecond*float64(time.Second))
	return d.busyUntil
}

// devices are the shared resources of one host.
type devices struct {
	uplink, downlink link
	disk, cpu        device
}
