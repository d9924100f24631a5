// Package fairshare counts each member's part of a limited resource. Beyond its limit, a
// caller admits only the members that are below an equal share, so one cannot exclude the others.
package fairshare

// Counter has an amount for each member. The zero value is empty.
type Counter struct {
	amounts map[string]int
	total   int
}

// AddAmount adds delta, which may be negative, to the amount of member, and returns the result.
func (c *Counter) AddAmount(member string, delta int) (amount int) {
	if c.amounts == nil {
		c.amounts = map[string]int{}
	}
	c.total += delta
	if amount = c.amounts[member] + delta; amount == 0 {
		delete(c.amounts, member)
	} else {
		c.amounts[member] = amount
	}
	return amount
}

// GetAmount returns the amount of member.
func (c *Counter) GetAmount(member string) int { return c.amounts[member] }

// GetTotal returns the sum of all amounts.
func (c *Counter) GetTotal() int { return c.total }

// CountMembers returns the number of members whose amount is not zero.
func (c *Counter) CountMembers() int { return len(c.amounts) }

// FindMaxAmount returns the largest amount, in time linear in the number of members.
func (c *Counter) FindMaxAmount() (maxAmount int) {
	for _, amount := range c.amounts {
		maxAmount = max(maxAmount, amount)
	}
	return maxAmount
}

// IsBelowShare reports whether member has less than an equal share of limit. One share is
// reserved for a new member, so the total beyond limit grows logarithmically with the members.
func (c *Counter) IsBelowShare(member string, limit int) bool {
	return c.amounts[member] < limit/(len(c.amounts)+1)
}

// HasCapacity reports whether the total is below limit, or member below its share of it.
func (c *Counter) HasCapacity(member string, limit int) bool {
	return c.total < limit || c.IsBelowShare(member, limit)
}
