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
func (t *stakeTable) sumStake(isSelected func(node int) bool) (stake uint64, validatorCount int) {
	for _, validator := range t.validators {
		if slices.ContainsFunc(validator.nodes, isSelected) {
			stake, validatorCount = stake+validator.stake, validatorCount+1
		}
	}
	return stake, validatorCount
}

// listQuorums returns the labels of the components that hold two thirds of the stake.
func (t *stakeTable) listQuorums(components []int32) (labels []int32) {
	for label := int32(0); slices.Contains(components, label); label++ {
		if stake, _ := t.sumStake(func(node int) bool { return components[node] == label }); isQuorum(stake, t.totalStake) {
			labels = append(labels, label)
		}
	}
	return labels
}

// evaluatePeriod disconnects the components without a quorum, and sets p.hasQuorum.
// A standby has its own deadline, and recovery waits for all validators unless over a third has current state (rule 12).
func (t *stakeTable) evaluatePeriod(p *period) {
	labels := t.listQuorums(p.components)
	for node, label := range p.components {
		if !slices.Contains(labels, label) {
			p.components[node] = disconnected
		}
	}
	for _, label := range labels {
		stake, validatorCount := t.sumStake(func(node int) bool { return p.components[node] == label && p.states[node] != client.StateStandby })
		currentStake, _ := t.sumStake(func(node int) bool {
			return p.components[node] == label && (p.states[node] == client.StateActive || p.hasDigest[node])
		})
		canRecover := currentStake > t.totalStake/3 || validatorCount == len(t.validators)
		p.hasQuorum = p.hasQuorum || (isQuorum(stake, t.totalStake) && canRecover)
	}
}
