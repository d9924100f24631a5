# Overload, floods and halts

The goal: at three times the saturation load, with slow readers, and with a peer that floods or stalls,
memory stays bounded, finality stays on time, and goodput stays above 90% of its peak. In a halt, memory
and disk stay flat. **Goodput at three times saturation is about 87% of the peak, which misses the goal.**

All figures are from one 32-core AMD EPYC machine that ran other work, with load averages from 15 to 1,500.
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

No slot was missed. The remaining loss has no single peak in the profile. Block sizes still alternate, and a
node still reads each refused body in full. Refusing after the first kilobytes was not tried.

The price of C and D: in a request above 16 KiB that mixes members, one full member gets the others refused.
Smaller requests, and other members' own requests, are unaffected.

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
scenario's limit of 512 MiB. The flood still takes about a fifth of a core, so a saturated node with one core would
lose more than 10%. A flood during a threefold overload was not run.

## A 30-minute halt

Transactions expire by block time, so in a halt none leaves the pool, which could grow to 64 MiB of transactions.
That was evident from the code, and was not measured. The limit is now 256 KiB after 10 slots without finality.

| `scenarios/long/halt.toml` | Peak RSS | RSS growth | Data growth | From quorum to finality |
| --- | --- | --- | --- | --- |
| With the pool of b1cd94d | 77 MiB | 0 | 0 | 0.15 slots |
| The same with `kill` instead of `partition` | 73 MiB | 0 | 0 | 0.58 slots |
| Shortened to 2 minutes, with version E | 87 MiB | 3.6 MiB | 0 | 0.11 slots |
