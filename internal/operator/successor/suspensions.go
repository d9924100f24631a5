package successor

import (
	"cmp"
	"math"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/ledger"
)

// suspensionSlots has, by member, the slots from its first suspension after the fork point
// to its last resumption. The range has no end if the member stays suspended.
type suspensionSlots map[string]interval.Range

func (s suspensionSlots) recordChange(previous, next *ledger.Member, slot uint64) {
	switch slots, isRecorded := s[next.Name]; {
	case previous.IsSuspended == next.IsSuspended:
	case next.IsSuspended:
		s[next.Name] = interval.New(cmp.Or(slots.First, slot), math.MaxUint64)
	case isRecorded:
		s[next.Name] = interval.New(slots.First, slot)
	}
}

// isSuspendedElsewhere reports whether another branch contradicts a transfer of member in slot of own. Until its
// end, a suspension acts like a revocation in hasAuthority.
func (b *Branches) isSuspendedElsewhere(own *branch, member string, slot uint64) bool {
	_, hasOwnSuspension := own.suspensions[member]
	for _, other := range b.branches {
		slots, isSuspended := other.suspensions[member]
		if other != own && isSuspended && slot <= slots.Last && (slot >= slots.First || !hasOwnSuspension) {
			return true
		}
	}
	return false
}
