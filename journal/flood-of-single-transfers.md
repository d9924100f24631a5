# Does a flood of single transfers delay other members?

**Problem.** At b25b4a83, `marrow-lab bench-api --node-cpus 0-1 --rate 200 --flood-rate 600000 --flood-transfers-per-transaction 1` raised the others' p99 to 3.3 to 5.7 s. The target is 2.5 s.

Each row is three runs on an idle EPYC machine. The weight is an experiment that counts each signature against the pending limit of a member that shares its node.

| Build | Node's cores | Flood accepted, per second | Cores used | The others' p99, s |
| --- | --- | --- | --- | --- |
| 6412435f | 2 | 66,000 to 70,000 | 1.10 to 1.35 | 2.19 to 2.25 |
| e735da57 | 2 | 63,000 to 65,000 | 1.14 to 1.35 | 2.20 to 2.29 |
| With a signature weight of 1 | 2 | 32,000 to 33,000 | 0.70 to 0.74 | 2.09 to 2.11 |
| With a signature weight of 2 | 2 | 23,000 | 0.58 to 0.64 | 2.07 to 2.11 |
| e735da57 | 1 | 52,000 to 58,000 | 0.89 to 0.91 | 2.34 to 2.51 |
| With a signature weight of 1 | 1 | 29,000 to 31,000 | 0.65 to 0.70 | 2.13 to 2.77 |

On crowded cores, where the node got 0.3 to 0.6 of a core, the p99 was 6.9 to 12.8 s at 6412435f and 2.6 to 13.4 s later. With a weight of 2 it was 3.1 to 11.3 s.

**Decision.** Nothing changes. The delay does not show on this idle machine, with the old release either, so no fix could be shown to remove it. The weight halves a busy member's rate, and did not help a starved node reliably.

**What remains.** The limit of 131,072 pending transfers does not follow a node's speed. So the likely cause of the first figures is a slower machine, on which that many signatures fill both cores. That is not proven.
