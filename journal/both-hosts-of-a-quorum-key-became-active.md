# Both hosts of the only validator became active

**Found by** an independent test of the core.

**Symptom.** After the runbook's switch of a pair, the first host started again, connected to the `active` second host, and became `active` too. They forked the ledger without any fault.

**Cause.** Only other validators answer `duplicate`, and an instance needs that answer from over a third of the stake. Beside a key with two thirds, they do not have it.

**Fix.** The instances of such a key probe each other. One that is not `active` becomes a standby beside one that votes, and the lower instance ID wins if both recover. Recovery ends only after
each connected instance has answered a probe of the second query's time. Smaller keys keep the old rule, so that a standby still replaces a primary that reaches only it.

The standby of an only validator then reported that it was ready, but sent transfers to itself, where they stayed pending. It now forwards them to the other instance.

**Still open.** A former primary that restarts and has no connection to its replacement within 1.5 s has the files and messages of a reboot while its standby is down, and resumes.
A confirmation there would stop every such reboot. `TestFormerPrimaryThatRestartsInAPartitionDoesNotFork` is an expected failure.

**Cost.** Up to four probes per slot between the two hosts. With stakes of 100% and 70%, a takeover after SIGTERM, SIGKILL or SIGSTOP took 0.4 to 1.8 s with a scripted [confirmation](standbys-of-a-quorum.md).
With 25% it took 0.5 to 1.0 s, without one.

**Tests.** `TestFormerPrimaryOfTheOnlyValidatorBecomesAStandby`, `TestHostsOfTheOnlyValidatorThatStartTogetherSelectOneSigner` and `TestStandbyOfTheOnlyValidatorForwardsTransfers` fail without the fix.
