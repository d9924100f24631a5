# Overload, floods and halts

The goal: at three times the saturation load, with slow readers, and with a peer that floods or stalls,
memory stays bounded, finality stays on time, and goodput stays above 90% of its peak. In a halt, memory
and disk stay flat.

Figures before 7627866 are from one 32-core AMD EPYC machine that ran other work, with load averages from 15 to 1,500.
Only runs that are marked as simultaneous can be compared closely.

## Three times the saturation load

    marrow-lab bench --validators 4 --cpus 31 --max-attempts 1 --duration 36s --rate R

Four validators share one CPU, and saturate at 20,000 to 23,000 transfers/s. Goodput counts receipts that
reach the client within its wait of three slots. At first, 60,000/s gave 2,431/s and 10,642/s in two 20 s runs.

| Change | Cause | Goodput at 60,000/s |
| --- | --- | --- |
| A. A transfer that a whole view skipped shrinks the pool's limit (0bd294a) | The signal was the unsent queue, which the leader's inbox emptied. The pool stayed at 32 MiB. | 16,391. But 1,735 at 66,000/s, with a stall of 6.6 slots. |
| B. A block that is a quarter slot late shrinks it too, and the limit follows a moving average | Admissions took the CPU from consensus, and without blocks A had no signal. | 10,124, no stall |
| C. A bulk request is refused whole if its first transaction would be | Refusals cost a full decode. | 12,701, simultaneous with B |
| D. The same, for any of its first 8 | With skewed senders, many requests still passed, and most of their transactions were refused. | 14,020 |
| E. Three of four forwarded transactions are the oldest (79a4d08 has B to E) | Pure round-robin order starved the busiest member until its clients timed out. | 16,386, simultaneous with D |
| F. The limit is 9/8 of a block's share, not 3/2 (e26f6fa) | Large late blocks alternated with small ones. | 23,290 and 23,095, simultaneous with 20,508 for E |

Simultaneous runs near saturation and at three times that rate:

| Version | Peak | Offered | Goodput | Share | Longest finality gap | Peak RSS |
| --- | --- | --- | --- | --- | --- | --- |
| E | 20,102 | 60,000 | 17,585 | 87% | 1.40 slots | 341 MB |
| E | 20,000 | 60,000 | 17,957 | 90% | 1.49 | 369 MB |
| E | 19,638 | 60,000 | 18,989 | 97% | 1.52 | 334 MB |
| E | 20,953 | 60,000 | 17,413 | 83% | 1.30 | 332 MB |
| F | 22,117 | 69,000 | 19,311 | 87% | 1.38 | 345 MB |

No slot was missed, but the goal was. The guess was that refusals cost the rest.

The price of C and D: in a request above 16 KiB that mixes members, one full member gets the others refused.
Smaller requests, and other members' own requests, are unaffected.

### Admission yields to execution

The guess was mostly wrong. On slower machines, 75,000/s gave 59 to 86% of the peak. In one run the chain settled 612,000 transfers and only
467,000 had a receipt within the client's wait. The limit reacted only after a block, and by then several blocks' worth had been admitted.

Three machines, 66,000/s, one run each. Machine speed varied by 20% and more between runs, so the share of settled transfers that got a
receipt in time is the better figure.

| Change | Goodput | Receipts in time |
| --- | --- | --- |
| G. Ingress reads the pool's quota directly, and refuses by the first 16 KiB of a body | 18,959; 21,593; 17,128 | 74, 83, 76% |
| H. The pool stops growing once execution has been busy for a quarter slot | 9,604; 21,602; 18,082 | 59, 84, 79% |
| The same after an eighth of a slot, with a limit of 3/2 blocks | 11,873; 27,081; 23,671 | 74, 98, 96% |
| I. H, and such a slot sets the limit to 3/2 blocks instead of doubling it (7627866) | 32,847; 30,238; 24,449 | 100, 100, 99% |

Version I had a cost just below saturation, where execution is often busy. With 16 validators on 4 cores at 28,000/s and clients that retry, p99 rose from
2.7, 2.6 and 2.4 s to 18.7, 6.8 and 4.4 s. **J** (6a8378c) admits 3/2 of the average block even then, and lets the average jump when the load rises. In
alternating runs it gave 3.4, 2.4 and 3.3 s, against 14.8, 3.5 and 2.6 s for F. Using the last block instead of the average was as good there, but
lost up to 4% of the receipts under overload.

On an idle Zen 3 machine, F itself held 98 to 107% of its best lower rate at 81,000/s, so its miss depended on the machine. Version I reached 21,008, 21,811
and 23,021/s there, against 17,422, 20,923 and 21,336/s for F.

### One control law

Versions A to J were replaced by one rule, which `mempool.Quota` states: 1.5 times the delivered rate while congested, and doubling otherwise. Four validators on one core,
90,000/s offered, 30 s, one run each on a busy machine. The same four settled 30,000/s with a p99 of 2.7 s.

| Version | Goodput | Missed slots |
| --- | --- | --- |
| J, with the leader's stream | 28,578 | 0 |
| The rate is the maximum of three blocks; congestion is only what a block leaves, or a late block | 17,901; 15,702 | 1; 2 |
| The mean of three blocks | 23,270 | 1 |
| A verification backlog counts too | 27,617 | 0 |
| A refusal during that backlog prevents the next doubling; small members cannot double the limit (dec355a) | 26,063 | 0 |

The wrong guess was that delay at the blocks is signal enough. As in H, admissions take the CPU before any block shows it. And a maximum, as BBR uses, takes the block that
catches up after a late one for capacity. The result is 87% of that lower rate, which misses the goal of 90%, and 9% below J. With a flooding fifth validator the two were
equal: 19,198/s against 18,864/s, side by side.

**Retries.** With [disseminators](dissemination.md), a transfer that a client retries at another node costs every validator, where it used to cost the leader. On 160 validators at 130,000/s,
90% were retried and goodput was 78,000/s. A node now searches the pending batches for its new transactions' signatures before it forwards them. With 8 validators on 2 cores and a
6 s burst of 72,000/s, that and the last two rows above lowered p50 from 3.1 to 2.4 s, and the longest gap from 1.7 to 1.3 slots (one run each).

### Full links

The limit's floor was up to 256 KiB per node, which is 11 MB for 43 loaded nodes, or 7 s of a 12 Mbit/s link. One block without a backlog also doubled the limit.
A lower floor alone would refuse transfers at each view change, and a limit that starts low would slow a payment file. So the controller separates two cases.
After a fault, the next block takes the whole backlog. In an overload, two consecutive blocks leave one. Only then do the floors fall to half of a
recent block in total, and the limit grows by an eighth per block. The price is that a step beyond the links' capacity is admitted whole for its first 1.25 slots.

[retry-storms.md](retry-storms.md) covers clients that retry.

## A flooding or stalling peer, and slow readers

`scenarios/flood.toml --cpus 20-24`, with the rate raised to 12,000/s, first missed 7 of 19 slots, with a p99 of
39 s and 618 MiB. A victim's profile and log showed:

| Cost | Share of CPU time | Change |
| --- | --- | --- |
| Events encoded into the kernel's buffers for slow readers | 18% | `TCP_NOTSENT_LOWAT` of 64 KiB on API sockets |
| Forged evidence, up to the whole verification budget | 17% | One invalid signature has the peer ignored for 8 slots |
| Reading and encoding sync responses | 13% | The encoder's buffer doubles, and a server sends 32 MiB/s, not 64 |
| Verifying forwarded transactions, most of them forged | 3% | The leader ignores their sender |
| About 290 disconnects per node in 10 s | not profiled | The disconnect after an invalid message waits a quarter slot, which leaves about 20 |

With all five, no slot was missed, p99 was 2.17 s and memory 293 MiB. The machine was also quieter, and the changes
were not timed one by one. At 50,000/s every transfer settled, with a p99 of 2.52 s and 634 MiB, which is above the
scenario's limit of 512 MiB.

### During an overload

`scenarios/long/overload-flood.toml` showed that this was far from enough: with version I, goodput was 1,400 to 2,000/s during the flood and about
12,000/s during the stall, against 23,600/s without faults, and 5 to 7 slots were missed. Serving sync requests and reading the flood were its largest costs.
Three changes, not timed one by one, gave the figures in [docs/performance.md](../docs/performance.md):

- A message budget per peer, enforced by not reading. Banning a peer for a forged signature was rejected: a flood needs no forgery, and a bad
  release could then halt the chain.
- A saturated node serves each peer about half of the chain's rate. A total limit was rejected, because standbys and observers follow by sync.
- A peer gets one copy of a stream, not two.

The first budget charged every duplicate segment. A review showed that a leader could then make correct relays throttle each other and stop
finality for 17.9 s, so each peer's first copy is free. Valid transactions that are replayed to a leader and sequential lookups are still free; only
their fair queues bound them.

Two baselines were wrong at first. Without a fault, the lab also sends load to the fifth validator, whose own CPU then does a part of the admissions.
Against that baseline, 49d41f9 held 83 to 89%. And in 40 s runs at 112,500/s, an intermediate version held 73 to 77%, because the first ten seconds dominate: the step
admits over two blocks' worth while the flooder spends its burst.

Higher goodput means more remembered IDs, and RSS reached 540 to 600 MiB, above the scenario's 512. Half of it was the garbage collector's headroom.
With 128 MiB of headroom, it was 380 to 450 MiB.

## A 30-minute halt

Transactions expire by block time, so in a halt none leaves the pool, which could grow to 64 MiB of transactions.
That was evident from the code, and was not measured. The limit is now 256 KiB after 10 slots without finality.

| `scenarios/long/halt.toml` | Peak RSS | RSS growth | Data growth | From quorum to finality |
| --- | --- | --- | --- | --- |
| With the pool of b1cd94d | 77 MiB | 0 | 0 | 0.15 slots |
| The same with `kill` instead of `partition` | 73 MiB | 0 | 0 | 0.58 slots |
| Shortened to 2 minutes, with version E | 87 MiB | 3.6 MiB | 0 | 0.11 slots |
