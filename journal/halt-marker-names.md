# A backup with an earlier transport key lost the halt

**Found by** an independent test of the slashing fixes.

**How it showed.** A validator replaced its transport key on one branch and halted. Restored without a reboot, it became active on the other branch.

**Cause.** The marker in tmpfs had the name of the signer's digest, a hash of the genesis, the transport key and the home's path. That name should change with any of them,
and a marker's should not.

**Fix.** There are three markers: for the path, the transport key and the vote key, each with the genesis. Any one keeps the halt. A marker for the genesis alone would halt
other validators on the same machine without a report.

**Cost.** A second instance of the validator on the same machine is halted at its next start.

**Tests.** `TestRestoredHomeSharesAHaltMarker`, `TestOneVolatileMarkerKeepsTheHalt`.
