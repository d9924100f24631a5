# A confirmation of half a pair outlasted its wait

**Found by** a tester, on real processes, with stakes of 26, 26, 18 and 30. The third validator was a pair, whose registered host was confirmed during a wait.
The only candidate then stopped and an absent validator returned, so finality resumed in the same era. The standing was `registered`, and the operator started the standby, as the manual allowed.
It finalized across a partition with 52% of the stake. That stake was restored beside the primary, which approved a mass restart alone. Two blocks were replaced.

**Cause.** The waiver of the partner lasted for the era, and the status did not show it. The simulator's operator waits for a later era, which the manual did not ask for.

**Fix.** The standing is `confirmed` while the waiver holds, so the manual's condition is exact. The waiver also ends at a finalized block while a majority permit is possible.
An end at any block would be too early: the first mass restart can finalize an earlier block without registrations, and the second would need another confirmation.

**Cost.** One census per block while a waiver holds. A second wait in that era needs a second confirmation.

**Tests.** `TestWaiverEndsWithAWaitThatEndsInItsEra`, with a mutant, and `TestWaiverOutlastsABlockThatEndsNoWait`.
