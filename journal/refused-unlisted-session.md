# A node without blocks took the session that would have stopped a restored founder

**Found by** an independent test of the fix for [slow dials](restored-founder-outran-the-dial.md).

**Symptom.** The later validators shared a source address with unregistered nodes. A restored founder forked the ledger, although all of them dialed it in time.

**Cause.** A host has one unlisted session at a time. An unregistered node took it, and the refused validators offered their next ones only after recovery's wait.

**Fix.** For 10 s after the start, sessions above the limits are queued, in FIFO order per host, and recovery waits for them. A dialer leaves the queue once a sync has listed its key.

**Cost.** Recovery without current state waits half a second for each unlisted dialer of one host. Four or more that keep dialing can use the whole limit of 10 s.

**Remainder.** About 20 such dialers ahead of the first later validator, or strangers that stall all sessions, still act as a partition. Without that limit, a stranger could block every launch.

**Test.** `TestSessionAfterAStartWaitsForAnotherOfItsHost`.
