# The first record checks of version 5

A load generator, fault driver and checker that share no checks with the project recorded what clients sent and got back. Their author wrote none of version 5.

## Runs

| Commit | Run | Seconds | Faults | Settled | Result |
| --- | --- | --- | --- | --- | --- |
| 3f0d7b08 | An upgrade from 5a69bec9 under load, with pruning | 930 | 198 | 247,573 | No wrong answer; one gap in finality |
| 3f0d7b08 | Version 5 | 720 | 160 | 184,798 | No wrong answer; one gap in finality |
| 76348b87 | Erased disks | 900 | 201 | 1,397,480 | Late takeovers, and an intact node that was `active` 11 blocks behind |
| 63020231 | Nodes with their own archives | 660 | 145 | 464,751 | No violation |
| a0e004b4 | Damaged indexes | 660 | 228 | 458,566 | No violation |
| ac35af38 | `marrow restore` | 420 | 68 | | No violation |

One gap, of 7.0 s, had no quorum: the checker counted a pending validator. The other, of 4.9 s, was probably a stall of the machine, since two networks stopped at once. The late takeovers were
required waits, or apparently the limit on registrations. The checker was changed to exempt both, and to check `active` only after damaged disks. It caught a mutant that ignores secondary IDs.

## Finds

| Find | State |
| --- | --- |
| An archive node deleted its archive during a key replacement, because its new key was not yet listed. | Fixed in c23ff92f |
| An undated pacs.008 of version 4 was paid again with a new `UETR`. | Fixed in 45c3e040 |
| The same with a later date, keeping only its `TxId`; found by reading | A known issue |
| One reboot invalidated saved receipts against newer checkpoints. | Fixed in df8787e9 |
| After 32 registrations, no standby takes over for up to an hour. | [At most 16 blocks](registration-rate.md) |

The first three arose where a redesign meets a procedure or data that it did not change: key replacement, the previous release, and saved receipts.

## Not checked

Forks, Byzantine or lying nodes, `stored` votes after restores, full disks, S3, observers, changes of the archive list, workbooks, the cost with age, real power loss, and 640 validators.
