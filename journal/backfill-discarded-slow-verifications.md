# A slow host never fetched its history

`TestEmptyNodeJoinsAChainWhoseValidatorsWereAllReplaced` failed once under the race detector on an overloaded machine. Four of five nodes logged
"fetching missing or damaged history" with one missing range of eras, and 2 minutes later they still lacked it. The chain itself advanced.

**Cause.** Backfill gives each fetch 8 slots, which is 2 s in this test. The timeout also covered the verification of the response, here 40 era proofs with real BLS.
Once it had passed, the verified response was discarded, and the next tick requested the same proofs. A host that needs more than 8 slots for one response
(up to 64 eras) therefore made no progress at all, and kept a core busy.

| Option | Verdict |
| --- | --- |
| A longer timeout, or fewer eras per response | Rejected. It moves the threshold, and a longer timeout also delays the change to another source. |
| Backfill accepts the result of a fetch that has failed | Rejected. The next fetch may have started, and both would store the same range. |
| The resolver's timeout awaits a validation in progress | Chosen. The timeout bounds the wait for peers, which is its purpose. A peer gains at most one validation. |

The other fetches with a timeout finish their validation at once, so only backfill changes. `TestTimeoutAwaitsAValidationInProgress` covers both verdicts.
With a sleep of 2.5 s in each verification, a node of a real network never completed its history before the change, and does so in 9 s after it.

**The same rule in state sync.** With two copies of the test on one core, the empty node also started one snapshot download after another. An offer must make progress within 8 slots,
and the node's own verification of its steps counted against the source. The node rejected the offer, lost the verified steps, and began again.
The deadline now moves by the time of that verification (`TestSlowVerificationOfStepsDoesNotEndTheDownload`).

| Two copies of the test on one shared core, under the race detector | Passed |
| --- | --- |
| Before | 0 of 2 |
| With the resolver's change alone | 0 of 2 |
| With both | 3 of 3, in 16 to 47 s. A fourth run found its ports taken. |

Three copies on one core failed before, and with the resolver's change alone. They were not run with both.
