package tuning

import "time"

// Views tunes leaders, vote collection and view changes.
type Views struct{}

func newViews(time.Duration) Views { return Views{} }
