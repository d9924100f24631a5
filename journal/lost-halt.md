# A halted node forgot its halt

**Found by** independent tests of the ledger and of the operator's procedures, and a documented limit.

**How it showed.** A node that had verified a fork was `active` after a restart, and settled transfers, if `fork-proof` was missing: deleted, or never
written on a full disk. So was one whose `data` was restored. It could then join the other branch and be slashed.

**Cause.** One file held the halt. It was written last, needed free blocks, and lay in the directory that a restore replaces. A failed write ended
the process, so the supervisor's restart lost the halt.

**Fix.** Empty marker files come first: in `data`, in `trust/` under the genesis hash, and in tmpfs. `trust/` also gets the proof and the report. Any
one marker, or a report without `fork-proof`, is a halt, also for `audit`. After a failed write the process stays halted and tries again.

**Wrong guess.** `trust/` seemed enough, but the runbook's restore replaces the whole home. The marker in tmpfs covers that until a reboot. And treating a
lone report as a halt would have let withdrawn keys halt a node that crashes between its two writes, so a fork without a halt writes its state first.

**What remains.** A whole home that is restored after a reboot, or on another machine, equals one that never saw the fork. Its peers halt it again if any
of them knows of the fork. No rule of the node can do more: its disk, its memory and the messages from the other branch are exactly those of a restore in a network without a fork,
in which the first branch's honest validators are down. It must vote there, or one missing validator would keep every restored one inactive.

A node can now [detect most restores](restored-founders-without-a-dial.md), but that does not separate the two runs, since both have one. Nor can the ledger spare the deposit:
the two votes conflict, their evidence equals an offender's, and any exemption for a restore could be claimed by the authors of the fork.

**Cost.** Five more small files, only after a fork.

**Tests.** `TestHaltSurvivesTheLossOfFiles`, `TestHaltSurvivesFailedWrites`, `TestHaltSurvivesARestoreOfTheWholeHome`, `TestHaltIsStoredOnceTheDiskWorksAgain`,
`TestInterruptedWriteOfAnOldForkCausesNoHalt`. `TestHaltSurvivesARestoreOfTheWholeMachine` is an expected failure.
