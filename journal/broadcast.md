# Tree or erasure-coded broadcast

These runs had the leader send all transactions. [dissemination.md](dissemination.md) describes what replaced that.

## Problem

Every validator needs every block before it approves. A tree costs one copy per validator, but a silent relay
hides a segment from its whole subtree. Erasure coding costs two copies and should survive that without a repair.

All figures: 40 virtual machines with 4 AMD EPYC cores each, whose traffic passes through user-space tunnels on
those same cores. Machines differ by up to 2x. 640 validators and 4,000 transfers/s unless stated.

## The two designs

- **Tree** (kept). One tree per segment, fan-out 8, with pulls for gaps.
- **Erasure** (commit 37bf087). Each segment above 8 KiB became k data and k parity shards of about 8 KiB, k from 4 to 32. Each
  shard had its own tree with fan-out 32, under one signed manifest per segment. Pulls remained as the fallback.

Leaders switched design every 14 to 30 s during one load, so the windows alternate. p99 in ms, one per window:

| Setting | Tree | Erasure |
| --- | --- | --- |
| One site | 2,401, 2,375, 2,385 | 2,955, 2,748, 2,660 |
| Three sites, 80 ms | 2,611, 2,816, 2,572 | 2,850, 3,087, 3,091 |
| 11 machines with 30% of the stake paused; the 9 s around the pause, clients of the others | 3,431, 2,538, 2,521 | 7,199, 5,119, 3,540 |
| 160 validators, `GOMAXPROCS=1`, 10 million accounts, 60,000/s; first two windows, two load shards | 2,303, 2,326 | 6,109, 12,633 |

In the third row the leader was not always among the paused. In the fourth, the first erasure window left a backlog
that lasted for the rest of the run (overall p99 32 to 37 s), so later windows say nothing, and the comparison was
not repeated on 1,000 validators.

At one site a validator received 10 to 11 MB per 16 s with the tree and 21 to 23 MB with shards. It used 0.8 to 1.1
against 1.1 to 1.4 s of CPU.

The guess was that erasure coding would at least win the third row. It lost there most. These machines are short of
CPU, and shards are 16 times as many messages with twice the bytes. And the leader's probes move silent validators to
the leaves within half a second, so the tree needs repairs for one block only. Larger shards over several segments
would cut the message count, but would also wait longer for data near the seal. That variant was not built.

## Repair

The first repair (before 953423f) pulled a missing segment from up to three random peers every 60 to 120 ms, up to 12
times. After all 640 validators restarted with a backlog, blocks reached validators 1.0 to 1.7 s after the slot's end
for seven slots in a row. A segment is late mostly when links are congested, which is when blind pulls can multiply the
traffic. Now a validator asks four peers who holds the segment and pulls one copy, with a doubling delay. Its
gain alone was not measured on the cluster. A test bounds the copies at three when every hop takes 200 ms.

## The last segments

Over 80 ms links, two thirds of the validators had executed an empty block 57 ms after the seal, and a loaded one
after 250 to 360 ms. The likely cause is that a 64 KiB segment needs several round trips on an idle TCP connection,
at each of up to five hops. One run each, except the last:

| Change | p99, three sites |
| --- | --- |
| 64 KiB segments throughout | 2,726 ms |
| 12 KiB segments with 8 roots for the last two cuts | 2,682 ms |
| The same for all cuts within 100 ms plus eight round trips of the seal | 2,572, 2,611, 2,816 ms |

The first change gained little, because the 64 KiB segments cut 250 ms before the seal still arrived last.
