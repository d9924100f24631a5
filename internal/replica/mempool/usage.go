package mempool

import "marlowe.example/marrow/internal/base/fairshare"

// usage counts pending bytes by member.
type usage struct {
	memberBytes fairshare.Counter
	// largestMemberBytes falls only in updateLargestMember.
	largestMemberBytes int
}

// addSize adds sizeBytes, which may be negative, to the bytes of member.
func (u *usage) addSize(member string, sizeBytes int) {
	u.largestMemberBytes = max(u.largestMemberBytes, u.memberBytes.AddAmount(member, sizeBytes))
}

func (u *usage) updateLargestMember() { u.largestMemberBytes = u.memberBytes.FindMaxAmount() }

// isSmallMember reports whether member has less than maxBytes, and less than its equal share of limitBytes.
func (u *usage) isSmallMember(member []byte, limitBytes, maxBytes int) bool {
	return u.memberBytes.GetAmount(string(member)) < maxBytes && u.memberBytes.IsBelowShare(string(member), limitBytes)
}

// isWithinLimit lets a member below its equal share exceed limitBytes by what the largest member holds.
func (u *usage) isWithinLimit(member []byte, limitBytes int) bool {
	return u.memberBytes.HasCapacity(string(member), limitBytes) && u.memberBytes.GetTotal()-u.largestMemberBytes < limitBytes
}
