package tuning

import "time"

// Batches tunes the forwarding, dissemination and ordering of transactions.
type Batches struct{}

func newBatches(time.Duration) Batches { return Batches{} }
