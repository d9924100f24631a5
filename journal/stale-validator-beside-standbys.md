# A validator was active 30 blocks behind, beside standbys

**Found by** an independent test of version 5, as `stale-node-active-beside-standbys`.

**Symptom.** One validator and the standbys of two others restarted at a site that was cut off. The validator became `active` at height 10, while height 40 was final.

**Cause.** The catch-up counted a standby's height for its key, although its primary had finalized later blocks.

**Fix.** A registered process counts marked standbys without their partners only once over a third of the stake has stated a height besides them. That third meets every quorum.
Never counting them would stop a network that needs a takeover for its quorum. Candidates still count them, so that they can be confirmed.

**Test.** `TestLoneStandbysDoNotMakeAStaleValidatorActive`, with a mutant.

**What remains.** Former primaries that have missed their replacement state old heights as registered hosts. A validator that has missed it too gets the same messages as if the standbys were dead, and must then continue.
