package ingress

// shareCounter divides a limit among members. Beyond the limit, it has capacity only
// for the members that are below an equal share, so the total grows logarithmically with them.
type shareCounter struct {
	limit, total   int
	countsByMember map[string]int
}

func newShareCounter(limit int) shareCounter {
	return shareCounter{limit: limit, countsByMember: make(map[string]int)}
}

func (c *shareCounter) hasCapacity(member string) bool {
	return c.total < c.limit || c.isBelowShare(member, c.limit)
}

func (c *shareCounter) isBelowShare(member string, total int) bool {
	return c.countsByMember[member] < total/(len(c.countsByMember)+1)
}

// addCount adds delta, which may be negative, to the count of member.
func (c *shareCounter) addCount(member string, delta int) {
	c.total += delta
	if c.countsByMember[member] += delta; c.countsByMember[member] == 0 {
		delete(c.countsByMember, member)
	}
}
