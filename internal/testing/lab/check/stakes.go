package check

import (
	"slices"

	"marlowe.example/marrow/client"
)

// stakeTable has the observed validators of one set. A shard observes only some
// nodes, which then serve as a sample of the network.
type stakeTable struct {
	set        *validatorSet
	validators []observedValidator
	totalStake uint64
}

type observedValidator struct {
	stake uint64
	nodes []int
}

func (h *history) newStakeTable(set *validatorSet, isObserved []bool) *stakeTable {
	table := &stakeTable{set: set}
	for index, member := range set.members {
		if nodes := h.nodesByValidator[index]; slices.ContainsFunc(nodes, func(node int) bool { return isObserved[node] }) {
			table.validators, table.totalStake = append(table.validators, observedValidator{member.Stake, nodes}), table.totalStake+member.Stake
		}
	}
	return table
}

// sumStake counts each validator with a selected node once.
func (t *stakeTable) sumStake(isSelected func(node int) bool) (stake uint64) {
	for _, validator := range t.validators {
		if slices.ContainsFunc(validator.nodes, isSelected) {
			stake += validator.stake
		}
	}
	return stake
}

// listQuorums returns the labels of the components that hold two thirds of the stake.
func (t *stakeTable) listQuorums(components []int32) (labels []int32) {
	for label := int32(0); slices.Contains(components, label); label++ {
		if stake := t.sumStake(func(node int) bool { return components[node] == label }); isQuorum(stake, t.totalStake) {
			labels = append(labels, label)
		}
	}
	return labels
}

// sumMassRestartStake counts the validators of a component that have all their hosts in it, or a confirmed one (rule 14).
func (t *stakeTable) sumMassRestartStake(p *period, label int32) (stake uint64, hasRegisteredSigner bool) {
	for _, validator := range t.validators {
		present := slices.DeleteFunc(slices.Clone(validator.nodes), func(node int) bool { return p.components[node] != label })
		isConfirmed := slices.ContainsFunc(present, func(node int) bool { return p.incarnations[node].isBeingConfirmed })
		if len(present) == len(validator.nodes) || isConfirmed {
			stake += validator.stake
			hasRegisteredSigner = hasRegisteredSigner || slices.ContainsFunc(present, func(node int) bool { return p.incarnations[node].isRegistered })
		}
	}
	return stake, hasRegisteredSigner
}

// evaluatePeriod disconnects the components without a quorum, and applies the table of promise 5 to the others.
func (t *stakeTable) evaluatePeriod(p *period, massRestartPercent uint64) {
	labels := t.listQuorums(p.components)
	for node, label := range p.components {
		if !slices.Contains(labels, label) {
			p.components[node] = disconnected
		}
	}
	for _, label := range labels {
		sumConnected := func(isSelected func(node int) bool) uint64 {
			return t.sumStake(func(node int) bool { return p.components[node] == label && isSelected(node) })
		}
		registered := sumConnected(func(node int) bool { return p.incarnations[node].isRegistered })
		restarting, hasRegisteredSigner := t.sumMassRestartStake(p, label)
		canMassRestart := massRestartPercent > 0 && hasRegisteredSigner &&
			newRatio(restarting, t.totalStake).Cmp(newRatio(massRestartPercent, 100)) >= 0
		if p.hasQuorum = true; registered > t.totalStake/2 || canMassRestart {
			// A standby has its own deadline.
			voting := sumConnected(func(node int) bool { return p.states[node] != client.StateStandby })
			p.permitComponents = append(p.permitComponents, label)
			p.mustFinalize = p.mustFinalize || isQuorum(voting, t.totalStake)
		}
	}
}
