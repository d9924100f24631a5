# The vote index

## Problem

Every node checks each vote against all earlier ones, forever. A day is 55 million votes but 86,400 links. The targets: a day is
indexed in under 10 s and 64 MB, reopens in under 1 s, and a new vote is checked in under 5 µs, or twice that after ten days. A node's
memory must also stay nearly flat.

All figures are from one AMD EPYC core of a heavily shared machine (load average 150 to 400 on 32 cores), without signature checks.
Ranges are over three runs of `go test ./internal/slasher -run xxx -bench NAME -cpu 1`, with `-benchtime 1x` for `History`.

## Options

| Option | Index a day | Memory per day | Check a vote |
| --- | --- | --- | --- |
| Pairwise over all aggregates (`Pairwise`) | not run: quadratic | not measured | 2.0 to 2.4 ms; 21 to 37 ms after ten days |
| Min-max spans, 32-bit, in memory (`MinMaxSpans`) | 1.0 s | 451 MB | 37 to 50 ns |
| Ordered links in pages on disk (`History/day`) | 0.60 to 0.69 s, writing 40.7 MB | 0.67 MB | 0.34 to 0.45 µs; 0.29 to 0.52 µs after ten days |

Spans check fastest, but they find only surround votes, hold no evidence, and cannot represent a target round of 2^64-1 or the gap
of 10^10 rounds between eras. Both alternatives remain in `internal/slasher/alternatives_test.go`.

The first plan kept each link and its signer bitmap in memory. At about 120 bytes per link that is 3.8 GB a year, and a start would
scan the whole log. It was dropped on that arithmetic and never built.

## Design

Links that do not conflict are sorted by source once they are sorted by target, so one `sequence` type serves the certified links
and each validator's other votes. Memory holds one summary per page: its first and last rounds and the union of its signers. A vote
for a new round reads no page. A vote that surrounds all history reads only a page whose union has its key, so a key that never
voted cannot force a scan of the disk: it costs 0.4 ms per day of history.

Pages and their manifest are derived from the vote log, and are written every 4,096 aggregates. Any damage has one remedy: rebuild
from the intact log records, and read the chain's votes again. The set of indexed heights is stored only in a checkpoint, after the
log's fsync, because a power loss can keep a later record and drop an earlier one.

| Links per page | Memory per day | Reopen a day | Vote for a random old round |
| --- | --- | --- | --- |
| 4 | 2.9 MB | 18 to 25 ms | 6.3 to 7.0 µs |
| 16 (chosen) | 0.67 MB | 6 to 10 ms | 10.7 to 11.6 µs |
| 64 | 0.28 MB | 3 to 5 ms | 25 to 29 µs |

Wrong guess: an old round was expected to cost about 3 µs with 16 links per page. The profile shows 3 µs in `pread` alone, and about
as much each in allocation and decoding. So only votes for recent rounds meet 5 µs. Each old vote first needs a signature check of
1.6 to 1.9 ms (2.0 to 2.5 ms for 640 signers), so memory was the better use.

| History | Index | Disk | Memory | Reopen | Old round |
| --- | --- | --- | --- | --- | --- |
| Ten days | 7.3 to 7.9 s | 407 MB | 6.6 MB | 55 to 75 ms | 12.9 to 14.2 µs |
| A day as a node gets it, four aggregates per link | 2.6 to 4.4 s | 107 MB | 0.71 MB | 16 to 25 ms | 13.2 to 15.4 µs |
| 5 million single votes (two runs) | 71 to 75 s | 2,584 MB | 68 MB | 0.57 to 1.25 s | 10.6 to 11.8 µs |

Each run plants 600 offenses at distances from 3 links to the whole history, and 40 legal votes. All 600 were found, and nothing else.
