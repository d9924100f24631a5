package replica

import (
	"marlowe.example/marrow/internal/replica/slashing/forkwatch"
	"marlowe.example/marrow/types"
)

// QueryUnlisted asks an unlisted dialer for a later block, which it must then catch up with (rule 11), and
// compares the two histories (rule 25). It then calls done.
func (r *Replica) QueryUnlisted(call forkwatch.Call, done func()) {
	r.Forks.FetchLaterFinality(call, func(finality *types.Justification) {
		if finality != nil {
			r.Consensus.HandleLaterFinality(finality)
		}
		r.Forks.InvestigateUnlisted(call, done)
	})
}
