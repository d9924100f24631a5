# A restart or a slow clock ended the suspicion of a fork

**Found by** an independent test of the earlier fix for nodes that sync from halted peers.

**How it showed.** Such a node answered `not_ready`, was restarted, and answered `settled` without `disputed` for 0.7 s. With a clock that was 60 s slow, it needed no restart.

**Cause.** The suspected height was only in memory. A block whose time was later than the local time of the claim counted as a new block of a running network.

**Fix.** `data/fork.suspected` keeps the height. A later block time refutes a claim only while the node also reaches a validator that votes.

**Cost.** One synced write per suspicion. A node that restarts with a suspicion withholds those blocks until it reaches peers.

**Tests.** `TestSuspectedForkSurvivesARestartUntilItIsRefuted`, `TestSlowClockDoesNotRefuteAHaltOfAllPeers`.
Neither noticed a node that reads the file from another directory, so `TestRestartedNodeWithholdsSuspectedBlocksUntilAQuorumVotes` restarts a whole node.
