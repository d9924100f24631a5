package sim

import "testing"

// Each job outlasts ProofTimeout, as in a pause. That includes the check of the own timeout certificate.
func TestSoleValidatorResumesAfterSlowJobs(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(1), Exempt: BeyondExemptions})
	jobDuration := s.config.JobDuration
	s.config.JobDuration = 4 * Slot
	s.RunFor(100 * Slot)
	s.config.JobDuration = jobDuration
	s.RunFor(40 * Slot)
	s.requireFinalityWithin(finalityTarget)
}
