# A slow primary yielded to a standby that nobody could register

**Found by** the scripts of [pairs in a mass restart](pairs-in-a-mass-restart.md). With a digest store that took a slot per write, the only registered signer never completed a mass restart.

**Cause.** A request that has queued for 4 s makes a process impaired, so that its standby takes over. Peers then counted the standby, a candidate, and saw no registered signer.
A takeover needs a majority permit without the primary's registration, and a mass restart needs both hosts anyway.

**Fix.** A registered process is impaired by its disk only while such a majority permit is possible.

**Cost.** One census estimate per step while the disk is that slow.

**Test.** `TestMassRestartUsesAPrimaryWithASlowStore`, which was an expected failure.
