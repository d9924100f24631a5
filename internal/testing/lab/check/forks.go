package check

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/types"
)

// checkForkReports checks promise 2.
func (c *checker) checkForkReports(summaries []nodeSummary) {
	v := c.accountability
	v.markExercised(c.hasFork())
	if c.expectsFork && !c.hasFork() {
		v.addViolation("the scenario expects a fork, but no conflicting blocks were finalized")
	}
	if c.hasFork() && len(c.forkReports) == 0 {
		v.addViolation("conflicting blocks were finalized, and no node serves a fork report")
	}
	hasReport := map[int]bool{}
	for _, served := range c.forkReports {
		hasReport[served.Node] = true
		v.addCount("fork_report_count", 1)
		if err := c.verifyForkReport(served.Report); err != nil {
			v.addViolation("the fork report of node %d is invalid: %v", served.Node, err)
		}
	}
	for node, summary := range summaries {
		state := cmp.Or(summary.lastSample, new(statusSample)).state
		switch {
		case !c.isHonestKey(c.nodes[node].Validator):
		case !c.hasFork() && summary.haltedSample != nil:
			v.addViolation("node %d halted, but no conflicting blocks were finalized", node)
		case c.hasFork() && state != "" && (state != client.StateHalted || !hasReport[node]):
			v.addViolation("after the fork, honest node %d is %s and has_report is %t, expected halted and true", node, state, hasReport[node])
		}
	}
}

func (c *checker) verifyForkReport(report *types.ForkReport) error {
	if report.GenesisHash != c.genesisHash || len(report.Branches) != 2 {
		return errors.New("it does not have two branches of this network")
	}
	set, firstErr := c.verifyFinality(&report.Branches[0])
	otherSet, secondErr := c.verifyFinality(&report.Branches[1])
	if err := errors.Join(firstErr, secondErr); err != nil {
		return err
	}
	first, second := listHeaders(&report.Branches[0])[0], listHeaders(&report.Branches[1])[0]
	areSiblings := first != second && first.ParentHash == second.ParentHash && first.Height == report.Height && second.Height == report.Height
	if set != otherSet || set.era != report.Era || !areSiblings {
		return fmt.Errorf("its branches are not siblings at height %d under one set of era %d", report.Height, report.Era)
	}
	for _, offender := range report.Offenders {
		if !c.provesOffense(offender, report.Evidence...) {
			return fmt.Errorf("it has no valid evidence against validator %d", offender)
		}
		if c.isHonestKey(offender) {
			return fmt.Errorf("it names the honest validator %d", offender)
		}
	}
	stake := set.sumStake(func(validator types.NodeID) bool { return slices.Contains(report.Offenders, validator) })
	if !isAtLeastOneThird(stake, set.totalStake) {
		return fmt.Errorf("its offenders have stake %d of %d, expected at least a third", stake, set.totalStake)
	}
	if c.parseAmount(report.OffenderStake) != stake || c.parseAmount(report.TotalStake) != set.totalStake {
		return fmt.Errorf("it states stake %s of %s, expected %d of %d minor units", report.OffenderStake, report.TotalStake, stake, set.totalStake)
	}
	c.accountability.recordMaximum("max_offender_stake_percent", float64(int(1000*float64(stake)/float64(set.totalStake)))/10)
	return nil
}
