package mempool

// usage counts pending bytes by member.
type usage struct {
	memberBytes map[string]int
	// largestMemberBytes falls only in updateLargestMember.
	sizeBytes, largestMemberBytes int
}

func newUsage() usage { return usage{memberBytes: map[string]int{}} }

// addSize adds sizeBytes, which may be negative, to the bytes of member.
func (u *usage) addSize(member string, sizeBytes int) {
	memberBytes := u.memberBytes[member] + sizeBytes
	u.sizeBytes, u.largestMemberBytes = u.sizeBytes+sizeBytes, max(u.largestMemberBytes, memberBytes)
	if u.memberBytes[member] = memberBytes; memberBytes == 0 {
		delete(u.memberBytes, member)
	}
}

func (u *usage) updateLargestMember() {
	u.largestMemberBytes = 0
	for _, sizeBytes := range u.memberBytes {
		u.largestMemberBytes = max(u.largestMemberBytes, sizeBytes)
	}
}

// isWithinLimit lets a member below its equal share exceed limitBytes by what the largest member holds.
func (u *usage) isWithinLimit(member []byte, limitBytes int) bool {
	if u.sizeBytes < limitBytes {
		return true
	}
	isBelowShare := u.memberBytes[string(member)] < limitBytes/(len(u.memberBytes)+1)
	return isBelowShare && u.sizeBytes-u.largestMemberBytes < limitBytes
}
