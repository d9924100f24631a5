# Retries delayed new payments after a burst

`scenarios/long/tenfold-burst.toml` missed its p99 of 3 s from 10 s after the burst, and its rate had been halved. `TestBacklogOfATenfoldBurstDelaysNoLaterTransfer` passed only with a lucky seed.

The allowance for retries took the largest recent block for the capacity. In an overload, a block often has the transactions of two slots, so retries filled about 80% of the links, and one loss delayed new payments.
It now uses the bytes per slot of the last three blocks.

| Retries fill | p99 of new payments in eight seeds, s | Settled per second | Goodput of `TestBurstOnFullLinksKeepsGoodputAndFinality` (limit 8,500) |
| --- | --- | --- | --- |
| Half of the largest block | 2.4 to 3.5 | 5,700 to 6,400 | Not recorded |
| Half of the sustained rate (chosen) | 2.3 to 2.7 | 4,600 to 6,300 | 8,504 |
| Two thirds of it | 2.3 to 3.7 | 5,100 to 6,200 | 8,786 |

The cost is a slower drain. That test's margin is small: two of ten other seeds had 8,235 and 8,289.

At its original rate of 10,000, `tenfold-burst.toml` had 2.42 s with three cores for the load, and 3.14 s with two. Each is one run.

## One member's flood

`marrow-lab bench-api --rate 200 --flood-rate 600000 --flood-transfers-per-transaction 1` had given the other members a p99 of 3.3 to 5.7 s. On an EPYC with IFMA and two cores for the node, 6412435f had 2.17 and 2.19 s, and this code 2.15 to 2.19 s.
With one core, they had 2.72 and 2.18 s, in one run each. No change aimed at it, and the slower machine was not measured again.
