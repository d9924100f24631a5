package ingress

import "time"

// Finality is stale when the last block is older than both of these.
const (
	staleFinalitySlots  = 5
	minStaleFinalityAge = 3 * time.Second
)

// GetFinalityAge returns the age of the last finalized block, which has blockTime,
// and whether the node may therefore lag behind the network.
func (in *Ingress) GetFinalityAge(blockTime, now time.Time) (age time.Duration, isStale bool) {
	if age = now.Sub(blockTime); age < 0 {
		// The block's time is ahead of the clock, which may also have been set back since.
		age = now.Sub(*in.tipReceivedAt.Load()).Abs()
	}
	return age, age > max(staleFinalitySlots*in.config.Genesis.SlotDuration(), minStaleFinalityAge)
}
