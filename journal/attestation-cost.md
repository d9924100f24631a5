# The cost of an attestation on an archive node

## Problem

A keeper reads an upper and a lower shard for each new ID. From the page cache, that doubled an archive node's cost per transfer
[within eight minutes](cores.md#roofline-and-profile). The time is two system calls with cold caches, so faster parsing of the page gains little.

## Options

| Option | Gain | Why not |
| --- | --- | --- |
| Map the shards into memory | No system call | A page fault on a cold index blocks a thread that the scheduler cannot replace, which stalls a node with two cores. Not built. |
| Read the stored filters first | An eighth of the page cache | It takes as many system calls. |
| Filters in memory, within a budget (chosen) | Both reads, then one | See the limits. |

[An earlier entry](cores.md#not-built) rejected the last one, because it helps no old chain. That holds for an archive node's lower runs. But the upper runs have only about
sqrt(N × 3 million) of N IDs, and a member's own shards are small for years. A filter has 1.5 bytes per ID, where the page cache needs 11 for a slower answer.

The merge that writes a shard builds its filter, if all filters and all upper runs then have at most 2^28 IDs (384 MiB), or 2^26 of the own member.

## Measurements

`go test ./internal/storage/history -run '^$' -bench Aging/role=archive -benchtime 48000000x`, in CPU nanoseconds. Three runs with the budget beside three without, on busy Xeon cores.

| After | Attesting an ID, without filters | With them | Indexing a transfer, without | With |
| --- | --- | --- | --- | --- |
| 24 million IDs | 1,737; 1,806; 1,662 | 332; 335; 286 | 620; 629; 583 | 687; 699; 656 |
| 48 million | 3,207; 3,084; 3,122 | 191; 213; 248 | 781; 777; 773 | 1,029; 878; 896 |

The process had 120 to 180 MB more at the end, of which the filters are 72 and the rest is the garbage collector's headroom.

## Limits

These are computed for 10,000 transfers/s.

| Node | Both reads are saved for | One is saved for |
| --- | --- | --- |
| An archive node | 7 hours | About a month |
| A member with a seventh of the transfers | 13 hours | About two weeks |
| A member with 0.1% | 11 weeks | About five years |

So an old archive node pays what it did. A restart builds no filter, because that would read gigabytes. Each pass restores those of the upper runs, and the lower ones follow with their merges.
