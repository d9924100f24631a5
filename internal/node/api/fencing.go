package api

import (
	"fmt"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"marlowe.example/marrow/apitypes"
)

// describeFencing adds the members and stakes to a copy of published, which other requests share.
func (s *statusServer) describeFencing(published *apitypes.Fencing) *apitypes.Fencing {
	if published == nil || published.Wait == nil {
		return published
	}
	fencing, wait := *published, *published.Wait
	wait.Majority.Validators = s.describeValidators(wait.Majority.Indexes)
	if wait.MassRestart != nil {
		wait.MassRestart = new(*wait.MassRestart)
		wait.MassRestart.Validators = s.describeValidators(wait.MassRestart.Indexes)
	}
	fencing.Wait = &wait
	return &fencing
}

func (*Server) describeDigestStoreFailure(status *apitypes.Status) string {
	if status.Fencing == nil || status.Fencing.DigestStoreError == "" {
		return ""
	}
	if status.Fencing.DigestStore == apitypes.DigestStoreTmpfs {
		return "the digest store fails, so a restart ends the validator's registration: " + status.Fencing.DigestStoreError
	}
	return "the digest store fails, so the validator uses tmpfs, and a reboot ends its registration: " +
		status.Fencing.DigestStoreError
}

func (*Server) describeWaitForRegisteredStake(status *apitypes.Status) string {
	if status.Fencing == nil || status.Fencing.Wait == nil {
		return ""
	}
	wait := status.Fencing.Wait
	var needs []string
	if wait.MassRestart != nil && len(wait.MassRestart.Validators) > 0 {
		needs = append(needs, "the return of "+formatRemedy(wait.MassRestart))
	}
	if wait.NeedsFirstConfirmation {
		needs = append(needs, "one confirmation on any validator with an intact disk")
	}
	remedies := "confirmations by " + formatRemedy(&wait.Majority)
	if len(needs) > 0 {
		remedies = strings.Join(needs, " and ") + ", or for " + remedies
	}
	return "too little stake is registered, so finality waits for " + remedies
}

func formatRemedy(remedy *apitypes.Remedy) string {
	var names []string
	for _, validator := range remedy.Validators[:min(len(remedy.Validators), maxNamedMembers)] {
		names = append(names, fmt.Sprintf("%d (%s)", validator.Index, validator.Member))
	}
	text := "validators " + strings.Join(names, ", ")
	if unnamedCount := len(remedy.Validators) - len(names); unnamedCount > 0 {
		text += fmt.Sprintf(" and %d more", unnamedCount)
	}
	if remedy.AlternativeCount > 0 {
		return fmt.Sprintf("%.2f%% of the stake, such as %s", 100*remedy.MissingStakeRatio, text)
	}
	return text
}

// sendFencingGauges sends nothing before protocol version 5, in which the ledger knows no digest store.
func (s metricSink) sendFencingGauges(fencing *apitypes.Fencing) {
	if fencing == nil {
		return
	}
	for _, standing := range []string{"registered", "confirmed", "candidate", "standby"} {
		s.sendMetric(prometheus.GaugeValue, "standing", "1 for how this process takes part in permits.",
			convertBool(fencing.Standing == standing), prometheus.Labels{"standing": standing})
	}
	s.sendGauge("registered_stake_ratio", "Share of stake with a connected process that is registered or confirmed.",
		fencing.RegisteredStakeRatio)
	s.sendGauge("candidate_stake_ratio", "Share of stake whose connected process is only a candidate.",
		fencing.CandidateStakeRatio)
	s.sendGauge("persistent_stake_ratio", "Share of stake that has registered with a persistent digest store.",
		fencing.PersistentStakeRatio)
	s.sendGauge("lacks_partner", "1 if the other host of a failover pair is not connected.", convertBool(fencing.LacksPartner))
	if fencing.Wait == nil {
		return
	}
	remedies := map[string]*apitypes.Remedy{"confirmation": &fencing.Wait.Majority, "return": fencing.Wait.MassRestart}
	for action, remedy := range remedies {
		if remedy == nil {
			continue
		}
		for _, validator := range remedy.Validators {
			s.sendMetric(
				prometheus.GaugeValue,
				"needed_stake_ratio",
				"Share of stake of a validator that a waiting network needs.",
				validator.StakeRatio,
				prometheus.Labels{"action": action, "validator": fmt.Sprint(validator.Index), "member": validator.Member},
			)
		}
	}
}
