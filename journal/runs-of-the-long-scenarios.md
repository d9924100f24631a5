# Runs of the long scenarios with version 6

They ran on two to six reserved EPYC cores, while the other cores built and tested. The commits were from 4d09699f to ffd095dd. No run broke a safety promise.

| File in `scenarios/long/` | Passed | Failure |
| --- | --- | --- |
| `halt`, `lost-archives`, `mass-restores`, `power-cut-with-pairs` | 1 of 1 | |
| `old-backups` | 1 of 1, with a gap of 2.37 slots | [An earlier run](restored-checks-of-the-lab.md) on crowded cores had failed. |
| `overload-burst` | 3 of 3 | |
| `lying-archives` | 1 of 2 | Gaps of up to 6.2 slots, in the minutes in which a build and an analysis shared its two cores |
| `tenfold-burst` | 3 of 5 | The worst 10 s had a p99 of 4.06 and 3.74 s, against 3 |
| `overload` | 1 of 2 | 562 MiB, against 512 |
| `overload-flood` | 0 of 2 | 535 and 549 MiB, against 512 |
| `erased-stake` | 0 of 1 | The known gap, of 6.3 slots, and [missing receipts](client-abandoned-its-backlog.md) |

`billion-ids` and `pruning` did not run.

## Memory

The limit of 512 MiB dates from a core that settled 20,000 transfers/s. This one settles 30,000 to 34,000. A heap profile of such a run had 360 MiB in use.
Half of it was the [remembered IDs](../docs/ledger-state.md), whose index is sized for 5.5 minutes of that rate. Pending transactions and requests had about 20 MiB.
So the overload itself is bounded, and the limit depends on the core. It is unchanged.

## The tenfold burst

In both failures, retries and new payments together took 74 to 79% of the burst's goodput, and no payment of the checked window was refused. The blocks of two slots were then late,
which the allowance cannot foresee. Whether the other cores' work caused that is not known. A lower share would drain the backlog more slowly, and was not tried.
