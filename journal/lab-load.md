# Load that can be split and still checked

## Problem

Three minutes at 60,000 transfers/s are 10.8 million transfers, sent from several machines. Every
receipt and final balance must be checked, without moving the histories to one machine.

## Options

| Option | Result |
| --- | --- |
| Split by sending member | Not built. Receivers span all shards, so no balance can be checked until the changes of up to 10 million accounts are merged. |
| Split by account number within every member | Chosen. Each shard signs with all 640 keys, and its money stays in its own accounts, so it checks its balances alone. Only a latency histogram and the block hashes are merged. |

The cost is that each shard has its own busiest account: 16 shards have 16 such accounts, each a sixteenth
as busy. Account 0 carries no load, so rewards and payouts never disturb the comparison.

The history is gzipped JSON lines, which an independent checker can read with any tool. Runs of equal
outcomes are stored once. A binary format would save at most the recording's share of the generator's CPU time, below.
Figures are always computed from the history, so a time window or a subset of nodes needs no second code path.

## Measurements

One generator process and 4 validators on one 32-core machine, 12 s, one run each, with profiling on.

| Load | Generator CPU per transfer | Signing | HTTP, decoding, verification | Recording | Lag p99 |
| --- | --- | --- | --- | --- | --- |
| 60,000/s, single transfers, 10 million accounts | 42.5 µs | 53% | 18% | 11% | 45 ms |
| 200,000/s, 1,000 per transaction | 13.4 µs | under 4% | 56% | 16% | 273 ms |

The first history took 51 bytes per transfer, plus 4 MB of balances. The likely cause of the second run's lag is that
400,000 outcomes arrive at the instant of finality and compete with the sends. Latency is timed from the schedule,
so lag can only make the reported figure worse. At that rate use several shards.
