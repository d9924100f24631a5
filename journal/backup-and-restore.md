# Backup and restore as commands

**Problem.** The runbook had three `tar` commands in a fixed order, and a nine-line restore. They had needed four fixes ([order](backup-order.md),
[links and inodes](backup-of-a-symlinked-data-directory.md), [mount points](restore-renamed-a-mount-point.md)), and verified nothing. Pruning by default adds a fifth
problem that no order solves: a copy that outlasts the pruning of a group has a checkpoint that promises bodies, and no journal with them. A merge does the same to the index.

## One instant of a running home

Every store opens after a crash. So a backup needs the files of one instant, and no knowledge of their formats.

| Option | Verdict |
| --- | --- |
| The node pauses pruning and merges on request | Not built. It needs an authenticated channel, a lease against a dead client, and a second path for stopped nodes and earlier releases. |
| Hard links in the data directory | Not built. It writes to the home, and a killed backup would keep pruned files on the disk. |
| Repeat passes until nothing changes | Not built. It never ends if the target is slower than the node's merges. |
| Open every file, then copy from the descriptors | A year of headers and indexes has about 45,000 files. |
| **Copy the idle files first, then open the rest** | Chosen. 45,000 idle files were copied under a limit of 256 descriptors. |

The second step lists the home, opens what is new or has changed, takes the sizes, and lists again. It repeats until both listings have the same inodes. An open file
outlives its removal, and an append changes no earlier byte. Only the watermarks and the block indexes are overwritten in place. They are small, so they are read
before and after the sizes, and must be equal.

## The watermarks stay in the backup

Omitting them would make every restored validator a candidate. But the backup's vote log has the key's latest votes. If all validators were restored without their watermarks,
they could sign those rounds again, and their own logs would convict them. This is an argument, not an observed failure. With the watermarks, the digest store decides as for any
start: the incarnation continues only if the key has signed nothing since.

An empty store on a new machine cannot show the rollback, so the restore writes the rollback marker. `confirm-intact` then refuses without `--despite-rollback`.

## Other decisions

- **A directory, not an archive.** The command can open the copy with the real stores, `marrow audit` reads it as it is, and deduplicating tools see unchanged files.
- **Checksums, not a replay.** A replay takes as long as the history. The backup reads every block and snapshot through the store, and checks that each listed table of the index is complete. It checks no page of a table, which parity repairs.
- **Damaged data is kept, with exit code 1.** A halted node cannot repair itself, and its backup may be the only copy of a branch.
- **Links to secrets stay links.** Following them would put a key on a disk that the operator has kept it off.
- **Mount points are found by a trial rename.** A bind mount has the device number of its source.

## Mistakes

- The manifest lists only files. The restored home of a new network lacked the empty `snapshots`, and `marrow audit` failed on it. Backups of the four earlier releases showed that.
- The home's lock creates `data`. A refused restore by root left that directory to root. It is now removed again.

## Measurements

Four cores of a shared machine with a load average above 100, one virtual ext4 disk, three runs each. The large home is node 0 of
`marrow-lab build-chain --transfers 20000000 --members 640 --accounts 1000000 --slot 40s`.

| Home | `backup` | `restore` | `--verify-only` | `tar` and `sync` |
| --- | --- | --- | --- | --- |
| 5 files, 10 kB | 0.01 to 0.05 s | 0.03 s | | |
| 73 files, 1,021 MB | 3.3 to 3.5 s | 1.5 s | 0.3 to 0.4 s | 1.5 to 1.6 s |
| 45,005 empty files, one run | 6.8 s | 5.8 s | | |

A backup takes 2 s longer than a restore, which does not decode the blocks. Its peak memory was 66 MB. During 70 s at 4,000 transfers/s with 500 ms slots, all 138 consecutive backups of one of
four validators succeeded, the six that were audited passed, and no slot was missed.
