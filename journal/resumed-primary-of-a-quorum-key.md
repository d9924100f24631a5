# A resumed primary of a key with two thirds forks the ledger

**Found by** an independent test of failover, at commit 53582a6. The primary was paused, the operator confirmed the standby's takeover, and the primary resumed. Five of five runs forked. Commit 3c61a0d forks too.

**Cause.** Only a process that is not `active` yields to another instance of its key. The resumed one is still `active`, and is a quorum alone.

**Open,** without a test yet. Left to try: after a pause of over a slot, such a process recovers again before it signs.
