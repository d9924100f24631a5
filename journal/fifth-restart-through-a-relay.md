# The fifth restart in one stall could not use a relay

**Found by** a review of [recovery through relays](recovery-through-relays.md), and confirmed in the simulator.

**Symptom.** A validator that the quorum needed restarted repeatedly while one of its links was cut. After four instances, finality waited for the link.

**Cause.** A destination kept four replay windows per key, and they expire only with new blocks.

**Fix.** The limit of four counts only the instances that were heard in the last 2 slots. The windows of idle ones are kept, so their envelopes still cannot be replayed.

**Cost.** Up to 1,024 windows of 40 bytes per key. Beyond that many restarts in one stall, the limit is as before.

**Tests.** `TestValidatorRecoversThroughARelayAfterManyRestarts` and `TestIdleInstancesAdmitNewOnesAndKeepTheirReplayWindows`.
