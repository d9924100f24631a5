package peers

import (
	"slices"

	"marlowe.example/marrow/types"
)

// This file serves package recovery, and is deleted with it. So is the last skipped view of a presence.

// Version4 has the claims and rankings that only protocol version 4 uses.
type Version4 struct {
	component
	lastSkippedView types.View
	// maxSkippedView is the highest lastSkippedView that any peer has stated.
	maxSkippedView types.View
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

// SetLastSkippedView records the last view in which the process cannot approve. Peers
// learn it with the next role.
func (v *Version4) SetLastSkippedView(view types.View) { v.lastSkippedView = view }

// ListSkipping returns the other validators that say that they cannot approve in view.
func (v *Version4) ListSkipping(view types.View) (skipping types.Bitmap) {
	t := v.table
	if view > v.maxSkippedView {
		return nil
	}
	for _, candidate := range t.connected {
		if view > candidate.lastSkippedView {
			continue
		}
		if node := candidate.Peer.Node; t.set.Find(node) != nil && t.FindPreferredRecord(node) == candidate && !t.IsSelf(node) {
			skipping.Add(node)
		}
	}
	return skipping
}

// ListStandbys returns the validators with a standby that is connected, or is this process.
func (v *Version4) ListStandbys() (nodes []types.NodeID) {
	if v.table.role == RoleStandby {
		nodes = append(nodes, v.table.self.Node)
	}
	for _, other := range v.table.connected {
		if other.Role == RoleStandby && other.Peer.Node < types.FirstObserverID {
			nodes = append(nodes, other.Peer.Node)
		}
	}
	return nodes
}

// HasReadyStandby reports whether another instance of the own key is a standby that is not slow.
func (v *Version4) HasReadyStandby() bool {
	return v.table.isRegistered && slices.ContainsFunc(v.table.instances[v.table.self.Node], func(other *Record) bool {
		return other.Role == RoleStandby && !other.isSlow
	})
}

// HasPrecedingInstance reports whether a connected instance of the own key has precedence over this process, which
// is not active. An active instance precedes one with RoleRecovering, and that one the rest. The lower ID breaks a tie.
func (v *Version4) HasPrecedingInstance() bool {
	t := v.table
	return slices.ContainsFunc(t.instances[t.self.Node], func(other *Record) bool {
		isFirst := t.role != RoleRecovering || other.Peer.Instance < t.self.Instance
		return other.Role == RoleActive || (other.Role == RoleRecovering && isFirst)
	})
}

// ListRelays returns the healthy validators, except those that say that their mesh is incomplete.
func (v *Version4) ListRelays() types.Bitmap {
	var dialing types.Bitmap
	for _, other := range v.table.connected {
		if other.isDialing && other.Peer.Node < types.FirstObserverID {
			dialing.Add(other.Peer.Node)
		}
	}
	return v.table.Detector.ListValidators(Healthy).Subtract(dialing)
}
