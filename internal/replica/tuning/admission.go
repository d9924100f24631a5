package tuning

import "time"

// Admission tunes the limit on pending transactions.
type Admission struct{}

func newAdmission(time.Duration) Admission { return Admission{} }
