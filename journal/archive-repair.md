# An archive that completes itself

## Problem

Four faults had one cause: a node handled each block once, when it pruned it, and no peer passed on archived data.

- Pruning passed a block that the store lacked, after an erased disk or damage. Backfill fetches only headers below the pruned height,
  so the archive never got that block, and its group never got an index.
- Nothing read an object again. With one deleted, the status said complete and `audit` passed.
- Only the groups at the two ends of a gap were tried, so two lost blocks hid everything between them.
- Seeds 17013, 39510 and 58782 failed, on 744ec39 and on 469af79 without the narrower workload of 9b24c6a. A node without an archive
  never got the old IDs. Archiving peers had dropped their ID lists and did not read the archive for a page. The checker excused that, except
  that each of these runs had a failover pair with one archiving host: the checker counted the pair's stake, and the archiving host answered.

Reading the archive in `readIDList`, a change of one line on 469af79, passed all three seeds. Two then ran with the same fault counts; in 17013
the later faults differed. A scripted test now has the case, and the checker counts archiving hosts as sources.

## Where a missing block comes from

These options were compared by reasoning.

| Option | Result |
| --- | --- |
| Pruning waits until backfill has every body | A disk that is stale by a month would download a month of bodies. One block that no peer has would stop pruning for good. |
| Backfill fetches bodies below the pruned height | The store cannot hold them, and the sync server would wait for a peer's archive, which can hang. |
| The archive's own task asks the disk and then peers, which answer from their disks or archives on a separate lane (chosen) | One path for every cause. It needs only the header, which every node keeps. |

The task tries the ends of all gaps and then 16 random heights inside them. An exhaustive pass over a year of blocks that nobody has
would cost 15 million failed reads, each with requests to peers. One random hit in an available range is enough, because its neighbors are then ends.

## Finding a lost object

| Option | Cost per node with a year at 4,000 transfers/s (computed) |
| --- | --- |
| Read everything daily | 20 TB a day |
| List the bucket | 16,000 requests per pass, but it finds no damage and needs a third operation of the store |
| Per block: the first bytes of 16 objects, 128 KiB of whole blocks and one index chunk (chosen) | About 10 requests/s and 7 GB a day. A deleted block is found within 23 days. |

The cursors start at random, so they need no storage, and N nodes that share an archive find a loss about N times sooner. A new finding makes
the next step due at once, so an emptied bucket is not discovered at 16 blocks per slot. Damage inside an object of a large archive is
found by the read that needs it or by `marrow archive verify`, and hardly by the scrubber.

A whole-block read did not check the list of batch hashes in its object. Damage there failed every receipt, while the repair found the block intact.

## The first block with a history root

A version 1 state has no history frontier, and no header commits to one before that block.

| Option | Result |
| --- | --- |
| Check a peer's frontier against the first finalized history root | There is none while the quorum needs the restored nodes. |
| Fetch all headers first | Linear in the chain's age |
| Accept the frontier that a third of the stake names (chosen) | One round trip, under the assumption that safety already needs. Headers take precedence once they are there. |

If more than two thirds of the stake has only such a snapshot, it still waits for backfill.

## S3 hosts

minio-go replaces every Amazon host with a dual-stack one from its table, and a region that it does not know with us-east-1. No option turns that
off. The client is now anonymous, and a transport sets the host and signs with the library's signer.
