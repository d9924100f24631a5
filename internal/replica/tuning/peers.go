package tuning

import "time"

// Peers tunes the failure detector.
type Peers struct{}

func newPeers(time.Duration) Peers { return Peers{} }
