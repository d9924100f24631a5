# The standby of a large key served old balances

**Found by** an independent test of failover, at commit 53582a6.

**How it showed.** A second host with a backlog and a link of 60 KB/s served the genesis balance as current, with 40%, 70% and 100% of the stake. That of an only validator never synced.
Without a slow link, a cut-off standby with 40% did the same, and so did a cut-off primary that its standby had replaced.
Observers and a validator with 10% answered `behind` on the same link, because their own stake confirms nothing.

**Causes.**

- The own stake confirmed the own height, although the other host of the key can sign. For keys with two thirds, 3f595e0 exposed that: their second host had stayed `recovering`.
- A validator whose answer to a probe waited behind blocks counted as silent, and its stated height was dropped. So the standby with 40% ignored the 60% that were ahead.
- `ProbeOwnInstances` closed the connection for the same delay, which discarded the blocks in transit.

**Fix.** A key's height is the greatest that any of its connected instances has stated, silent or not. A key with a recent standby confirms a height only while two instances answer.
A verified proof of a later block outweighs all claims. The connection between two hosts stays open while bytes arrive, and ten times as long if the other has later blocks.

**Cost.** In a stall of the network, a pair with one host down does not confirm the last block. If a third of the stake or less remains, reads need `--stale`.
A standby that lacks a block of its paused primary closes the connection after 10 slots instead of 1. With 3,000 transfers of backlog, the standby of an only validator synced in 31 s, and not within 75 s before.
A larger backlog also needed [a fix of the resolver](sync-filled-a-slow-link-with-repetitions.md).

**Tests.** `TestStandbyOfTheOnlyValidatorRefusesReadsWithoutItsPrimary` and `TestOwnInstanceIsDisconnectedOnlyAfterItsDataHasStopped` fail without the fix.
`TestSilentValidatorKeepsItsClaimedHeight` and `TestHeightClaimOfAPairNeedsBothInstances` cover the claims. On real processes, about 460 stale answers in 50 s became none, for each of the three stakes.

**A later reading** found that a proof one or two blocks ahead replaced all stated heights, and so hid peers that were further ahead. It now only raises them; `TestLagMonitorWeighsClaimsByStake` has the case. It was not shown on real processes.
