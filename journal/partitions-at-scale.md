# Partitions among 640 validators

Two faults appeared only on 40 machines. The simulator has at most 10 hosts, where every validator is an upcoming leader and is probed.

## Nodes reported a quorum that they did not have

In ten minutes of random faults, the checker found four stalls of 4.75 to 5.32 slots "with a connected quorum". Each was an 8 s
partition with no quorum on either side, so the stalls were right and the nodes' status was wrong. A silent partition closes no
connection, and with heartbeats once a minute, an unprobed peer counted as connected.

Probing everyone each slot would be constant all-to-all traffic. Probing only the largest validators cannot tell 62% from 67%. An active
validator now probes all others after four unanswered repeats of its timeout, and at most every 16 slots (8046aec).

## Returning validators could not lead

After a 32 s partition of 30% of the stake healed, finality paused for 5.74 slots. Six leaders in a row were among the returning
validators. They answered probes while they synced, so each cost a timeout, and the timeouts grew. A leader whose last stated height was more
than one block behind now counts as silent, and its view ends at once. Such a validator is also no relay in the broadcast tree.

## Result

With both changes, the same random schedule passed: the longest gap with a quorum was 2.3 slots, and finality came within 0.99 slots
of each quorum's return. The two 32 s partitions then gave a longest gap of 2.28 slots. Keys, and so leaders, differ between runs.

## All 640 on one machine

With 20 processes per core, any all-to-all exchange takes about 4 s. Longest gap with a quorum, in slots; the limit is 4. Each cell is one run, and
leaders differ between runs, so small differences mean nothing.

| Cumulative change | `failover-pairs` | `partitions` |
| --- | --- | --- |
| 754aef6 | 7.63 | 4.90 |
| A standby queries a sample, and pairs are probed only with a query. 49 pairs had cost about 200,000 messages per slot. | 5.03 | 4.85 |
| Dial spacing ([mass-restart.md](mass-restart.md)); an early survey needs a silent leader | 4.39 | 5.24 |
| Dials start slowly | 3.50 | 4.81 |
| One survey per stall, not per view (dropped) | | 4.71 |
| A survey only for a newly silent leader (dropped: overload keeps producing those) | | 6.89 |
| Surveys in batches of 96 that end with the view (49d41f9) | | 3.18 |

The survey that made the status truthful was itself the largest cause of stalls: with 30% cut off, it ran after most timeouts.

`random-faults` still fails. Its 10.82-slot gap came with 30% of the stake cut off, and two groups of 30 restarting with damaged or empty disks. Between
66.1 and 68.2% was active, so a quorum needed nearly all of 393 validators, while the machine had under 15% of idle time. That was not profiled.
