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

On one 32-core machine, `scenarios/640/mass-restore.toml` still needs 4.93 slots from quorum to finality (one run), and fails. It was not profiled.
