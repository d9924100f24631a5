package peers

// Role is what an instance does for its key.
type Role uint8

// The roles. The values are part of the peer protocol.
const (
	// RoleSyncing has not caught up with a quorum, and signs nothing.
	RoleSyncing Role = iota
	// RoleRecovering is that of a candidate (rule 13), and RoleActive that of a registered or confirmed process.
	RoleRecovering
	RoleActive
	RoleStandby
	RoleObserver
	RoleHalted
)

// CanVote reports whether an instance in the role signs votes and timeouts.
func (r Role) CanVote() bool { return r == RoleRecovering || r == RoleActive }

// String returns the state that `marrow status` shows.
func (r Role) String() string {
	return [...]string{"recovering", "recovering", "active", "standby", "observer", "halted"}[r]
}
