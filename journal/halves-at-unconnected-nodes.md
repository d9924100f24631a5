# Two nodes without a connection never compared their votes

**Found by** an independent test of slashing.

**How it showed.** Two observers without addresses each stored half of a double vote, behind 1,280 other stray votes of the offender. It was paid out 33 blocks later.

**Cause.** A vote check compares a vote with the recipient's index, and stored nothing. So it worked only between the two holders, and the validators that saw both halves found nothing.

**Fix.** The recipient also keeps the unverified votes of vote checks in memory, sorted per signer, and compares each new one with them. After a conflict it verifies the new vote, and
then one conflicting vote of each holder. Each is verified under its own holder's name, so a forger is blocked and loses its entries, and can neither hide a vote nor frame a peer.

| Rejected by argument | Why |
| --- | --- |
| Record a node's votes in turn across its clients | The offender can use one connection per vote. |
| A peer verifies and adopts the votes | Its budget is half that of the holder's API, so a flood outruns it. |

**Cost.** Up to 131,072 entries, about 50 MB, and only during a flood. Beyond that, the holder with the most loses its oldest, which then meet only over a direct connection or in a block.

**Tests.** `TestHalvesMeetWithoutAConnectionBetweenTheirHolders`, `TestForgedClaimsConvictNobody`, `TestClaimTableAgreesWithAPairwiseComparison`, `TestFloodOfClaimsEvictsOnlyItsOwn`.
