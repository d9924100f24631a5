# A slow host as the leader

## Problem

Among 1,000 validators at 12,000 transfers/s, the first 116 s had two blocks with half of the usual transfers. Their windows of 10 s had a p99 of 3.74 and 3.51 s, and no other had more than 2.80 s.
Both leaders ran on one machine, from which its host withheld 55% of the CPU time. [where-the-time-goes.md](where-the-time-goes.md) has the run.

The first guess was that such a leader falls behind in verification. Its log at the seal said otherwise: nothing was waiting, and it had ordered 198 and 237 of about 480 batches. The others had not reached it.
A leader exchanges about 20 messages per slot with each validator, which probably filled that machine's tunnel. The others saw a leader that answered probes and ordered more than the required quarter.

## What predicted it

Each node already records for how long a block waits for its own disk, execution and commit. The median of the five blocks before each leader's turn:

| Validators | Own delay, ms |
| --- | --- |
| Median; 95th percentile; 99th, at three heights | 16 to 22; 37 to 69; 82 to 128 |
| The two bad leaders | 121 and 154 |
| The other 55 leaders | At most 55, and one with 115, whose block was normal |

## Options

| Option | Verdict |
| --- | --- |
| Require a leader to order more than a quarter | Validators know that only in mid-slot, and one faulty disseminator could depose correct leaders more easily. Not built. |
| An absolute limit on the own delay | At 100,000/s the median is 90 ms, so half of the validators would be slow. |
| Send the figure to peers, who compare it | It needs a new field in each presence. Not built. |
| **Over 80 ms and over a quarter of the block's time, in three of five blocks** | The node sets the flag that it has for a slow disk. Peers then skip its view before the seal, and make it a leaf of the trees. A slow peer ignores the flag, so equally slow hosts lose no view. |

## Results

| Run | Without the rule | With it |
| --- | --- | --- |
| 1,000 validators: blocks with under two thirds of the due transfers, outside common restarts | 2 of 59, on faster machines | 0 of 87; about 1 in 6 turns without a fault was skipped |
| Simulator, 120 validators, of which a site with 30% of the stake has 0.013, 0.017 or 0.022 cores: p99 of the worst 10 s | 3.40, 2.53, 2.47 s | 3.61, 2.60, 2.51 s |
| The same: median time to finality | 262, 256, 261 ms | 175, 199, 275 ms |

These are single runs. The cluster's two runs had other machines, so they do not show the rule's gain by themselves; the second had several with 40 to 50% of steal time.
The simulator never showed the half blocks, and with a whole site slow the rule **gains nothing in the tail**, because several skipped views in a row cost as much.
