# A restored founder finalized alone

**Found by** an independent test of recovery. The reused genesis was a documented incident.

**Symptom.** A network grew from one validator to five. The founder was restored from its first backup, was `active` after 0.2 s, and gave verified receipts
that the network lacked. Earlier, erasing all disks and reusing the genesis had slashed 385 validators.

**Cause.** In the restored era the founder was all validators, and it refused the connections of the later ones. Recovery compared only the checkpoint's era
with its own, and ignored that its stored proofs finalized blocks which the disk had lost.

**Fix.** No query ends, and none is answered, while the node lacks the block of its checkpoint or of a stored finality proof. So one kept `trust/` stops an
erased network. A backup with `data` shows no such block. There the node waits 1.5 s for dials, asks each unlisted dialer for the proof of its next block,
which its own set verifies, and stores that proof. An unproven claim stops nothing, so a stranger cannot block a launch.

A node behind its checkpoint's era ignores queries too. That is right for the same reason, and ends with its sync, which needs no quorum.

**Not fixable.** An isolated founder with its old `data` equals a one-validator network after a reboot. Erasing every home, with no old process in reach, equals a first
launch: only a new genesis helps.

**Cost.** Validators start up to 1.5 s later without current state. A one-validator network that has lost a final block no longer continues without it.

**Tests.** `TestRestoredFounderDoesNotFinalizeAlone`, `TestRestoredFounderSignsNothingAfterALaterValidatorHasDialedIt`, `TestErasedNetworkDoesNotStartAgainBelowACheckpoint`,
`TestOnlyValidatorDoesNotReplaceBlocksThatItsWatermarksProve` and `TestTotalPowerLossEndsWithANodeBehindItsCheckpoint`.
