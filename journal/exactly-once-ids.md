# Exactly-once IDs

## Problem

There are no sequence numbers, so only remembered IDs stop a replay. At 200,000 transfers/s that is 66 million IDs.

## Rules that fail

| Simpler rule | What breaks |
| --- | --- |
| Remember an ID from its first inclusion | A transaction with that ID is included as a duplicate just before the ID is forgotten. It is valid for 5 more minutes, and a leader includes it again. So every inclusion restarts the retention. |
| Roll back a rejected atomic transaction's IDs with its balances | The account is funded, and the same bytes settle after a receipt said `rejected`. |
| Forget by block time alone | The first block after a long halt forgets everything, and every transaction checked against a slightly older history is omitted. So IDs also stay for 128 blocks. |
| Ask the committed table whether an ID is known | A validator that has committed fewer blocks still has IDs that the leader forgot, and computes other outcomes. So a lookup compares the ID's height with the executing block's own forgotten height. |

One limit remains: validators cannot check history, so a Byzantine leader can apply an ID that its member signed
again after it had an outcome.

## Table

A table per block makes expiry free, but a new ID would probe 165 tables. The digests stay in per-block arrays, and
one index holds 8 bytes per slot: a 32-bit hash and a sequence number. Expiry only moves the lowest live sequence
number. Each of 256 shards drops dead slots when it fills, and each has a different headroom, because shards with
equal headroom would all fill in the same block.

| Transfers/s | Live heap, with 80 MB of balances | Longest `Begin`, which inserts the parent's IDs | Mean CPU per block |
| --- | --- | --- | --- |
| 12,000 | 235 MB | 18 ms | 38 ms |
| 60,000 | 791 MB | 64, 63 and 144 ms in three runs | 193 ms |
| 200,000 | 2,456 MB | 209 ms | 541 ms |

The machine's load average was 40 to 900, so the maxima can include descheduling.

## Tests

Eight deliberate faults in overlays, expiry and copy-on-write were applied one at a time. The tests caught six. The
two survivors let siblings append to a shared slice: the model test always executed the losing sibling first, so the
winner overwrote it. A test with the opposite order now catches both.
