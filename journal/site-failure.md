# The slowest 1% while a site fails

## Problem

With 1,000 validators on three sites, p99 was 2.8 to 5.2 s without a fault, and 5.3 s when a site was cut off. The floor is 1.98 s. The goals
are 2.5 s and 3 s in every 10 s, and 4 s for the failed site's own clients. No run below has more than 300 validators.

A window of 10 s allows 0.1 s of traffic above its limit. So one block that is 1 s late, or one seal that transfers miss by 0.8 s, fails it.

## Where the time goes

`TestSiteFailure` with 64 validators on half a core each, at 12,000/s, and with 300 at 1,000/s. Three sites, 80 ms, 0.5% loss, before any change below:

| Part | 64 validators, ms | 300, ms |
| --- | --- | --- |
| The last transfer that reaches the seal: ingress, attestation, disseminator, leader | 56 | 80 |
| The proposal crosses once | 45 to 56 | 42 to 47 |
| Executing the last part | 1 to 14 | 1 to 3 |
| Three rounds, which the sites' collectors overlap | 90 to 130 | 130 |
| p99 of the worst 10 s without a fault | 2,214 | 2,406 |

Twelve real validators at 2,000/s took 180 to 195 ms from the slot's end to finality, and had a p99 of 2.36 s with signing and receipts.

The first guess was that lost packets cost the tail. They do not. The sockets' minimum retransmission timeout is 50 ms, the last batches have two roots at
each site, and the quorum does not wait for the 1% of validators that lose a packet. No further redundant path was built.

On real processes the receipts are the largest further part. Medians in ms, from the request log and the nodes' `finalized block` lines:

| Run | Until the seal | Until finality at the node | Until the verified receipt | p50 |
| --- | --- | --- | --- | --- |
| 12 validators at 2,000/s, on six threads | 1,066 | 193 | 60 | 1,323 |
| 15 at 600/s, on crowded cores | 1,183 | 365 | 173 | 1,760 |

The second row has the shape of the large run: a median of 1.8 s with finality in 0.4 s. A block's receipts are one burst, which the lab verifies in one process for all clients. That stage was not shortened.

**The leader's CPU time is the likely cause of the tail at scale.** It handles about 20 messages per validator and slot. A model with 120 validators on 0.025 cores at 1,440/s gives
a leader the load of 1,000 validators on 0.2 cores. It showed the measured shape: 2.9 s without a fault, 4.0 s in the failure and 3.8 s at the return.
The proposal left 130 to 300 ms late, and up to 1.2 s late after skipped views, because their successor first collects and announces each timeout certificate. The model
overstates every other validator's fixed costs eightfold, so this is a lead and not a proof.

## A leader's site fails at the seal

Time from the slot's end to finality, with the failure 20 ms before the seal. Single runs, with 30 to 300 validators.

| Design | The next leader is alive, ms | It is at the failed site too, ms |
| --- | --- | --- |
| A quarter slot of silence, then 150 ms for permits, then 150 ms for the block | 887 | 1,311 and 1,358 |
| Heartbeats every 80 ms from the seal on, and a limit of 205 ms (a2f5fb9c) | 590 | 856 |
| Probes of three other validators at the leader's site (kept) | 608 | 641 and 704 |

The kept design first gave 706 and 948 ms. One timer was not armed again, and a timeout skipped the living leaders whose probes had only just been sent.

Both new rows include three changes that were not timed alone. The timeout also goes to the first leader that has answered. An open probe counts as silence in the next
view. A leader that has seen no proposal builds its block during the wait for permits, which saves 150 ms by construction.

**The heartbeats were a mistake.** They passed 2,400 seeds and every small run. In the model above, a leader's own queue at the seal exceeded 205 ms, so each leader was replaced, each
replacement started later, and p99 was 14.5 s without a fault. A busy leader and a dead one look alike, but their sites do not. The kept design gave 2.75 s there.
Its cost is that one machine which fails silently at its seal still takes the whole quarter slot.

| Not built | Reason |
| --- | --- |
| The next leader builds a spare block | Every validator would execute two blocks per slot. The measured wait for the new block is 150 ms. |
| Signing several timeouts at once | It changes a signing rule. A skipped view takes 90 ms. |
| Two complete paths from a disseminator to a distant leader | A dead root delays a batch by 0.3 to 0.6 s, but only one in as many as its site has validators. |

## The leader's messages

| Change in the model of 120 validators | Before the fault, s | Failure, s | Return, s |
| --- | --- | --- | --- |
| Before all changes | 2.93 | 4.01 | 3.82 |
| The site check | 2.75 | 3.92 | 3.67 |
| Also no probes of a streaming leader, and no vote for J from small validators | 2.78 | 3.91 | 4.49 |
| Also a leader's probes spread over 250 ms, fewer reports at the seal, and the site check under congestion | 2.78 | 3.69 | 3.45 |

These are single runs, and the third row shows their noise. The fewer reports (250922d6) were removed again: on full links, a burst's later transfers had a p99 of 3.0 s instead of 2.4 s.
What remains is a round of reports at the seal, and four rounds of messages for each takeover.
Timeout certificates and prologues that travel down the trees would remove two of those.

## A disseminator fails

Its bundles waited about 1 s. Now an ingress node probes a disseminator that has published nothing for 250 ms, and sends the bundles elsewhere after 125 ms without an answer. In four
runs with 24 validators, the worst 10 s fell from 2.23, 2.24, 2.96 and 3.16 s to between 2.22 and 2.27 s. Three of the four seeds were the same.

That change shifted the random stream of `TestBacklogOfOneMemberDelaysNoOther`, which then failed. With other seeds it had always failed, 30 times of 30: a small bundle expired
at a disseminator whose window a backlog had filled. A reserve of one bundle per view leaves 8 of 30. Those were not traced.

Marking a message that fills the sender's window as a backlog was tried against one tail of 1 s among 300 validators. Neither a second run nor a script showed the tail, so it was dropped.

## The failed site's clients

A client that waits for a late block loses a slot: 2 slots and finality are 4.3 s. To stay below 4 s it must leave before the seal, so its node must know first. A node with pending transactions
now probes one validator of another site four times per second, and twelve after a missing answer. It reports `isolated` within 0.8 s.

Twelve real validators at 600/s were cut off eight times, at phases 250 ms apart. The worst 10 s of the site's clients, in seconds:

| Design | Eight cuts |
| --- | --- |
| `isolated` alone | 2.56, 2.90, 3.34, 3.39, 3.44, **4.09, 4.19, 4.24** |
| A node holds a few transfers for a third of the slot instead of half, and the next node attests the first foreign transfer at once | 2.47, 2.70, 2.80, 3.10, 3.65, 3.75, 3.77, **4.36** |

The other clients had 2.38 to 2.75 s. In the remaining miss no node reported `isolated`, probably because the crowded host counted as congestion. The shorter hold costs about one more attestation per
slot from each node with little traffic, which was not measured.

## 63 validators on an idle machine

`site-failure.toml` at 12,000/s on 32 cores, alternating. The new commit still had the heartbeats, and lacked the second disseminator and the shorter hold. The worst 10 s of three runs each, in seconds:

| Window | 808deec0 | 22a503a5 | Goal |
| --- | --- | --- | --- |
| No fault | 2.96, 2.74, 2.82 | **2.55, 2.56, 2.70** | 2.5 |
| Cut | 3.04, 2.63, 2.77 | 2.73, 2.78, 2.63 | 3 |
| Return | 4.09, 3.42, 2.83 | 2.65, 2.92, 2.84 | 3 |
| Power loss | 3.55, 3.26, 3.07 | 2.96, **3.17**, 2.95 | 3 |
| The failed site's clients | 5.83, 4.54, 4.89 | 3.66, 3.56, **4.02** | 4 |

Finality took 250 ms in the median and 690 ms at most, but p50 was 1.63 to 1.71 s, and the generator's own lag had a p99 of 0.16 s. So the misses without a fault probably lie in the receipts. The new commit also has a cheaper
generator and API, so the gain without a fault is not that of this work.

## What the shared machine allowed

Thirty real validators at 12,000/s starved on eight shared hardware threads, and took over 1 s per block. With twelve, the only windows above their limits had fsyncs of 0.8 to 1.6 s,
from other users of the disk. The log line `finalized block` showed both at once.
