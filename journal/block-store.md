# Block store: one journal on the voting path

## Problem

A block must be durable before its approval leaves (rule 1), so its `fsync` adds to every transfer's wait. The same
store must open quickly with years of history, and survive power loss, damage and a copy taken while it runs.

## Decision

The voting path appends to one file and calls one `fdatasync`. Index entries wait in memory until a background
checkpoint. Files are named by height group, so a lookup needs no manifest and opening lists no block files.

Rejected by reasoning, not built or measured:

- Blocks in Pebble: the write-ahead log and compactions write each byte several times.
- Separate header and body files: two `fsync` calls per seal. Pruning copies the headers out instead.
- Truncating at the first bad record: `vfs.FS` cannot truncate, and one flipped byte would discard all later records.
  Scans resume at a marker instead. It is random per file because memos could imitate a fixed one.
- Two fixed slots for the watermarks: each would need the maximum size, which the simulated disk copies on every sync.

## Measurements

A shared 32-core AMD EPYC VM with ext4. Its load average fell from 636 to 56 during these runs, so the tails are noisy.

`go test ./internal/storage/blockstore -bench Seal -benchtime 100x` times the seal of a 3.7 MB block. The variant without early
writeback sets `writebackBytes` to 2^50, for batches and snapshots alike. Three alternating runs, in ms:

| Case | p50 | p99 |
| --- | --- | --- |
| Early writeback | 2.2, 2.5, 1.6 | 6.3, 16.6, 9.7 |
| None | 6.9, 5.5, 4.7 | 23.9, 12.6, 7.9 |
| Early writeback, 170 MB snapshots without pause | 2.3, 2.6, 1.8 | 35.4, 24.1, 17.1 |
| None, the same snapshots | 7.9, 6.8, 5.4 | 75.3, 81.1, 73.5 |

Early writeback saves 3 to 5 ms of the median, and shows no clear gain in p99 on its own. During snapshots it saves
40 to 57 ms of p99. Snapshots still add 7 to 29 ms to the seal's p99; the cause was not isolated.

Opening and closing took 3.5 ms with 1,000 empty blocks and 4.8 ms with a million (23 days). Longer histories were
not measured; a test checks that the number of file operations does not grow. A watermark save took 0.21 ms, and
reading one 64 KiB batch 0.12 ms.

## Failures

- Power loss at every operation showed that index entries without bodies could be durable before the pruned height,
  so a pruned block read as missing. The height now has its own checkpoint first.
- Era proofs were readable only up to the tip's era. A snapshot at the end of an era needs them before the tip
  moves, so it could never be installed, and the error was not logged. Replay hid this in most tests; the
  faulty-peer test drops all replay responses and exposed it.
- Seven simulator seeds at 65ef7a5 restarted below a published height. Each had first started on a damaged journal,
  and the checkpoint hid the damage until the next replay. `Open` now handles both causes:
  - The checkpoint listed a candidate with damaged records, so `AppendBlock` skipped the intact copy and `Finalize`
    indexed the damaged one. Discarding such candidates fixed seeds 12191, 19728, 51747, 52858, 74038 and 79941.
  - The tip's finality record was damaged, but reads used the checkpoint's copy until the tip advanced. Rewriting
    the record from that copy fixed seed 52328.
- The first guess for those seeds, an unsynced directory entry, fixed none of them but was a real defect: after a kill
  between `mkdir` and the parent's `fsync`, the next `MakeDirectory` of a child never synced that entry.

## Writeback outside ext4

Pebble's `SyncTo` uses `sync_file_range` only on ext4, and a full `fdatasync` elsewhere (`vfs/default_linux.go`). On ext4 it still waited for
the previous writeback. Both happened under the journal's mutex. The store now calls `sync_file_range` itself, and only background writers
wait. This was read in the source, not measured.
