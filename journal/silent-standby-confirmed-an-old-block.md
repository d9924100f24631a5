# A silent standby confirmed an old block

**Found by** an independent test of failover pairs. A partition dropped all packets without closing a connection, and a standby with 20% of the stake took over.
An unpaired validator on the primary's side served the old balance as current, for the 25 s of the test.

**Cause.** A pair [confirms a block](replaced-primary-with-a-cold-standby-confirmed-an-old-block.md) only while both hosts answer, but only an unanswered probe makes an instance silent.
Validators probed only the preferred instance, so the standby counted until its connection closed.

**Fix.** After two slots without a block, a node also probes the other instances of each validator.

**Cost.** In a stall, about two probes per slot from each node to each standby.

**Test.** `TestHeightClaimOfAPairOmitsItsSilentStandby` fails without the probes. On real processes, the validator answered `behind` to the first read after the documented limit.
