package peers

import "time"

const (
	DutyCount      = dutyCount
	MinSteadyCount = minSteadyCount
)

func (m *Timing) RecordRoundTrip(sender *Record, roundTrip time.Duration, remoteClock time.Time) {
	m.recordRoundTrip(sender, roundTrip, remoteClock)
}

func (r *Record) GetOldestNonce() uint64 { return r.openProbes[0].Nonce }

func (t *Table) EnableIncarnations() { t.hasIncarnations = true }
