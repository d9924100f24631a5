package tuning

import "time"

// Recovery tunes the queries of rules 11 to 14.
type Recovery struct{}

func newRecovery(time.Duration) Recovery { return Recovery{} }
