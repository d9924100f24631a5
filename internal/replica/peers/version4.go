package peers

import (
	"slices"

	"marlowe.example/marrow/types"
)

// This file serves package recovery, and is deleted with it. So is the last skipped view of a presence.

// SetLastSkippedView records the last view in which the process cannot approve. Peers
// learn it with the next role.
func (t *Table) SetLastSkippedView(view types.View) { t.lastSkippedView = view }

// ListSkipping returns the other validators that say that they cannot approve in view.
func (t *Table) ListSkipping(view types.View) (skipping types.Bitmap) {
	if view > t.maxSkippedView {
		return nil
	}
	for _, candidate := range t.connected {
		if view > candidate.lastSkippedView {
			continue
		}
		if node := candidate.peer.Node; t.set.Find(node) != nil && t.findPreferred(node) == candidate && !t.IsSelf(node) {
			skipping.Add(node)
		}
	}
	return skipping
}

// ListStandbys returns the validators with a standby that is connected, or is this process.
func (t *Table) ListStandbys() (nodes []types.NodeID) {
	if t.role == RoleStandby {
		nodes = append(nodes, t.self.Node)
	}
	for _, other := range t.connected {
		if other.role == RoleStandby && other.peer.Node < types.FirstObserverID {
			nodes = append(nodes, other.peer.Node)
		}
	}
	return nodes
}

// HasReadyStandby reports whether another instance of the own key is a standby that is not slow.
func (t *Table) HasReadyStandby() bool {
	return t.isRegistered && slices.ContainsFunc(t.instances[t.self.Node], func(other *instance) bool {
		return other.role == RoleStandby && !other.isSlow
	})
}

// HasPrecedingInstance reports whether a connected instance of the own key has precedence over this process, which
// is not active. An active instance precedes one with RoleRecovering, and that one the rest. The lower ID breaks a tie.
func (t *Table) HasPrecedingInstance() bool {
	return slices.ContainsFunc(t.instances[t.self.Node], func(other *instance) bool {
		isFirst := t.role != RoleRecovering || other.peer.Instance < t.self.Instance
		return other.role == RoleActive || (other.role == RoleRecovering && isFirst)
	})
}

// RankByRole prefers an active instance, then one that is not slow and votes, then one that is not slow.
func RankByRole(role Role, isSlow bool) int {
	switch {
	case role == RoleActive:
		return 0
	case !isSlow && role == RoleRecovering:
		return 1
	case !isSlow:
		return 2
	}
	return 3
}

// ListRelays returns the healthy validators, except those that say that their mesh is incomplete.
func (t *Table) ListRelays() types.Bitmap {
	var dialing types.Bitmap
	for _, other := range t.connected {
		if other.isDialing && other.peer.Node < types.FirstObserverID {
			dialing.Add(other.peer.Node)
		}
	}
	return t.ListValidators(Healthy).Subtract(dialing)
}
