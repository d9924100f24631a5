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
	// The block's time can be ahead of the clock, which may also have been set back since the block arrived.
	age = max(now.Sub(blockTime), now.Sub(*in.tipReceivedAt.Load()).Abs())
	return age, age > max(staleFinalitySlots*in.config.Genesis.SlotDuration(), minStaleFinalityAge)
}

// IsTipArrivalStale is the isStale of GetFinalityAge for the time since the last block's arrival, or else since the start.
func (in *Ingress) IsTipArrivalStale(now time.Time) bool {
	_, isStale := in.GetFinalityAge(now, now)
	return isStale
}
