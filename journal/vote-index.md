# The vote index

## Problem

Every node checks each vote against all earlier ones, forever. A day is 55 million votes but 86,400 links. The targets: a day is
indexed in under 10 s and 64 MB, reopens in under 1 s, and a new vote is checked in under 5 µs, or twice that after ten days. A node's
memory must also stay nearly flat.

All figures are from one AMD EPYC core of a heavily shared machine (load average 150 to 400 on 32 cores), without signature checks.
Ranges are over three runs of `go test ./internal/storage/voteindex -run xxx -bench NAME -cpu 1`, with `-benchtime 1x` for `History`.

## Options

| Option | Index a day | Memory per day | Check a vote |
| --- | --- | --- | --- |
| Pairwise over all aggregates (`Pairwise`) | not run: quadratic | not measured | 2.0 to 2.4 ms; 21 to 37 ms after ten days |
| Min-max spans, 32-bit, in memory (`MinMaxSpans`) | 1.0 s | 451 MB | 37 to 50 ns |
| Ordered links in pages on disk (`History/day`) | 0.60 to 0.69 s, writing 40.7 MB | 0.67 MB | 0.34 to 0.45 µs; 0.29 to 0.52 µs after ten days |

Spans check fastest, but they find only surround votes, hold no evidence, and cannot represent a target round of 2^64-1 or the gap
of 10^10 rounds between eras. Both alternatives remain in `internal/storage/voteindex/alternatives_test.go`.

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
as much each in allocation and decoding. So at first only recent rounds met 5 µs. Each old vote first needs a signature check of
1.6 to 1.9 ms (2.0 to 2.5 ms for 640 signers), so memory was the better use.

| History | Index | Disk | Memory | Reopen | Old round |
| --- | --- | --- | --- | --- | --- |
| Ten days | 7.3 to 7.9 s | 407 MB | 6.6 MB | 55 to 75 ms | 12.9 to 14.2 µs |
| A day as a node gets it, four aggregates per link | 2.6 to 4.4 s | 107 MB | 0.71 MB | 16 to 25 ms | 13.2 to 15.4 µs |
| 5 million single votes (two runs) | 71 to 75 s | 2,584 MB | 68 MB | 0.57 to 1.25 s | 10.6 to 11.8 µs |

Each run plants 600 offenses at distances from 3 links to the whole history, and 40 legal votes. All 600 were found, and nothing else.

## Old rounds and reopening

The figures above are the first version's. Four changes made old rounds cheaper, with the same 16 links per page and no added cache.
Each row is the mean of `History/day` in alternating runs, at a load average of 34 to 47.

| Change | µs before | After |
| --- | --- | --- |
| Reuse the read buffer and the entries | 13.6, 13.4, 14.8 | 8.0, 7.9, 8.3 |
| Decode only entries that can match or conflict; allocate no bitmap for a known vote | 8.0, 7.9, 8.3 | 5.1, 5.8, 6.2 |
| Search a contiguous array of target rounds (within the noise) | 6.6, 4.9, 6.2, 6.9 | 5.1, 5.3, 6.0, 5.6 |
| Omit a source or signer set that the previous entry has | 6.2, 6.3, 5.6 | 4.2, 4.2, 4.5 |

With the last change the benchmark's links became a chain, as real ones are; their source hashes had been zero. Every key signs every
link there. A build that never omits signers, which models a set that changes with each link, took 5.8, 5.1 and 4.8 µs. Eight links
per page instead of the last change gave 4.1 to 4.9 µs, but doubled the memory.

A start allocated every checkpoint's summaries, and retained superseded ones. It now decodes them into one buffer and copies them into
the live pages. For 5 million single votes, with both versions running at once, that took memory from 68 to 40 MB, and reopening from
884, 866 and 471 ms to 693, 663 and 607 ms. Sharing equal signer sets while decoding came last and was not timed alone. The manifest is
never compacted, so reopening remains linear in the history.

The final version, three consecutive runs at a load average of 12 to 24. Vote times are means.

| History | Index, s | Disk, MB | Memory, MB | Reopen, ms | New round, µs | Old round, µs |
| --- | --- | --- | --- | --- | --- | --- |
| A day | 0.56, 0.56, 0.73 | 30.7 | 0.72 | 7, 8, 14 | 0.37, 0.32, 0.40 | 3.8, 3.4, 4.2 |
| Ten days | 5.7, 6.7, 9.9 | 307 | 7.2 | 55, 62, 64 | 0.30, 0.44, 0.40 | 4.4, 4.7, 5.4 |
| A day as a node gets it | 2.3, 2.5, 2.9 | 97 | 0.76 | 15, 12, 15 | 0.43, 0.25, 0.54 | 4.0, 4.2, 4.6 |
| 5 million single votes | 57, 66, 73 | 2,082 | 40 | 555, 595, 569 | 0.64, 0.61, 0.70 | 4.1, 5.1, 5.3 |

`SignatureCheck` takes 2.0 ms for one signer and 2.5 to 3.1 ms for 640.

Still above 5 µs: an old round among 5 million single votes in two runs of three; an old round on an oversubscribed machine (a day took
6.9, 5.2 and 4.8 µs at a load average near 45); and a vote that surrounds all history by a key that never voted. That one scans the
summaries in memory: 0.19 to 0.39 ms for a day and 2.8 to 4.1 ms for ten.
