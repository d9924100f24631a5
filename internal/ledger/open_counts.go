package ledger

// OpenPaymentCounts divides open payments by kind.
type OpenPaymentCounts struct{ HoldCount, QueuedCount int }

func (c *OpenPaymentCounts) addUsage(usage memberUsage) {
	c.HoldCount, c.QueuedCount = c.HoldCount+int(usage.openCount-usage.queuedCount), c.QueuedCount+int(usage.queuedCount)
}

// CountOpenPayments returns the counts of the finalized state for all members, and for payer if that exists.
func (l *Ledger) CountOpenPayments(payer string) (all, own OpenPaymentCounts) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for memberIndex, usage := range l.head.open.usage {
		if all.addUsage(usage); l.head.registry.Members[memberIndex].Name == payer {
			own.addUsage(usage)
		}
	}
	return all, own
}
