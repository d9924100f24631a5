# Old headers and votes are left to the archive nodes

## Problem

With its bodies pruned, an ordinary validator still grew by 2.7 kB per block: 117 MB a day, and 0.43 TB in ten years. The vote index was worse than its bytes.
It kept 0.76 MB of page summaries per day in memory, and read them all at a start: 2.7 GB and 55 s after ten years. An erased node fetched and verified every header.
But evidence has no maximum age, old receipts need their headers, and a fork can start at any height.

## Headers

| Option | Result |
| --- | --- |
| Keep only the headers, compressed to about 150 bytes | Rejected by calculation. It still grows by 24 GB, and votes and certificates need the same remote reads. |
| Keep one header per group, and verify fetched ones by parent hashes | Rejected by calculation. One receipt would fetch up to 1,024 headers. |
| Verify against the cached history tree | Rejected. An erased node does not have it. |
| **Verify a path to the history root of a retained header** | Chosen. The store keeps only the frontier below its first header. |

The path that verifies a header also has every node that a later proof of it needs. With the frontier, the prover computes the path to any later block locally.

Three kinds of reader differ, so there are three views of one store.

| Reader | A pruned header |
| --- | --- |
| The API, the history index, `audit` and `genesis export` | is fetched, and the read waits. |
| Fork reports and the trusted checkpoint, which run on the replica's lanes | reads as missing and is requested, at most four per slot. Both already retried while backfill ran. |
| Servers for peers, the fork search, and the prover's steps | reads as missing. Otherwise one peer could make 635 nodes query the archive nodes. |

Steps from genesis need the late votes in the block after each era. Fetching those would have made every new receipt depend on an archive node. So a few headers are **pinned**:
those two per era, and each with a penalty. The first idea was to merge the late votes into the stored era proof. It gave no history path for the step, which a syncing peer needs.

A snapshot's source reports its block at the requester's tip, so that a node on another branch notices. It cannot for a pruned height. The requester now compares its former tip
with a fetched header before it prunes that, and leaves a mismatch to backfill.

## Votes

A vote that conflicts with an old certificate is a stray vote at an ordinary node. A block records it, and the archive nodes index that block. No new message was needed.

| Option | Result |
| --- | --- |
| Drop every vote below a round | Rejected. A late vote that only a collector saw, or a client's, would be gone from all nodes. |
| Segments of the log, with the index shared | Rejected. Locations, the stream's cursors and the order of a backfill all cross segments. |
| Rebuild the index in one job | Rejected. It takes 2.5 s per retained day on the lane that has the deadline of penalties. |
| **Copy the log in steps, without the votes that the old blocks record, and rename it** | Chosen. It reuses the code that replays a log. |

A round removes a quarter of the retained blocks, so each vote is copied about five times, at 2,048 per slot. The headers stay until the copy is done, because it reads them.

- **The index files have the generation in their names.** A copy of a running node could pair the new log with the old pages. Records of equal size at equal offsets pass their
  checksums, so the index would have named other votes as evidence.
- **Old aggregates are not indexed again.** Anybody can show an old certificate, which an ordinary node no longer knows. It would cost an entry for each of 640 signers, for good.
  Such an aggregate only waits for a block. A single old vote is indexed as before.
- **Old rounds count as certified.** Otherwise 64 old certificates would use up every key's quota of stray votes.

## Results

In `scenarios/long/lost-archives.toml`, after 720 blocks, the slasher of an ordinary node had 216 KiB, and that of an archive node 992. The erased node had the same 216 KiB.
[The long runs](bounded-history-runs.md) have 30 minutes.

## What remains

- The tree's cache grows by 4.5 bytes per block, or 0.7 GB in ten years. Era proofs and pinned headers grow with the eras, by about 10 kB each.
- An archive node still has the whole vote index in summaries: 2.7 GB and 55 s at a start after ten years.
- An offense whose first vote is older than the retained headers is penalized only while an archive node runs.
