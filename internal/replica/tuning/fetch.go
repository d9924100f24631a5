package tuning

import "time"

// Fetch tunes the resolver and catch-up.
type Fetch struct{}

func newFetch(time.Duration) Fetch { return Fetch{} }
