# A peer acknowledged the copy of a vote that it dropped

**Found by** an independent test of the slashing fixes.

**How it showed.** An offender filled the peers' quota with harmless votes. A node answered `stored` to half of a double vote and was restored. The offender was paid out.

**Cause.** The copy was an ordinary forwarded vote, which a full quota, a backlog or an unknown signer drops. The acknowledgement was a separate, empty request. Evidence
against a key that the recipient did not know yet was acknowledged in the same way.

**Fix.** The request carries the votes, after a header with all signers. The recipient indexes them whatever its quotas, and forwards and compares those that three blocks
have not recorded. It does not respond if it lacks a signer or drops a vote. Earlier releases skip the header and respond, so a new kind of message, which they would never
acknowledge, was rejected. So was a quota per sending node: an offender could fill it, and make that node answer `not_ready` for good.

**Cost.** The answer waits for the recipient's signature check and fsync, for at most an eighth of a slot. The recipient receives and verifies a copied vote twice, with
up to an eighth of a core more. A recipient of an earlier release can still drop the copy.

**Tests.** `TestCopyBeyondThePeerQuotaSurvivesARestore`, `TestCopyIsRecordedAfterItsSenderIsRestored`, `TestLastVoteOfAFullRequestIsCopied`, `TestPeerThatLacksASignerAcknowledgesNoCopy`. The tests that block forwarded
votes now also empty the copy requests, so that they reach the same state as before.
