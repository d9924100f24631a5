# The lab's load: UUIDs, own nodes and old chains

## Problem

The published capacity came from one-minute runs with counters as IDs, sent to the nodes in turn. Counters compress better than banks' references. A minute ends before execution forgets
an ID or a node prunes. And with keepers, a firm's own node is a different path from another member's.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| Own nodes | Draw one sender per tick, so that a tick stays one request. Or split each tick by member. | Split. One sender per tick would give every attestation 20 transfers at 4,000/s, where 640 real members have one to three. |
| Connections | A request per member and tick needs about 8,000 open HTTP/1.1 connections, and more in a stall. | HTTP/2 without TLS, and a limit above which a tick shares one request again. The count of unsent transfers keeps its meaning. |
| Members without a node | Restrict the senders to members with nodes. | They use the nodes in turn, so small scenarios exercise the archive nodes' attestations. |

## What version 5 costs on a young chain

16 validators on an idle 32-core machine, 25 s, `hot_ratio` 0.2, three alternating runs. Figures are the mean CPU time of a validator per transfer, in µs, with the busiest validator in parentheses.

| Load | 5a69bec9 | 8cea41dc |
| --- | --- | --- |
| 30,000/s from 640 members; counters, to the nodes in turn, for both | 12.0, 10.0, 10.0 (10.2 to 12.4) | 12.4, 11.5, 12.1 (12.4 to 13.6) |
| 30,000/s from 16 members; each commit's default load | 8.9, 9.5, 9.5 (9.0 to 9.7) | 14.2, 15.4, 15.7 (20.8 to 23.0) |
| 4,000/s from 640 members; each commit's default load | 19.5, 20.0, 21.7 (22.2 to 25.2) | 25.7, 26.3, 31.7 (59.9 to 77.8) |

p99 was 2.07 to 2.30 s in all runs. Only the first row has the same load on both sides: version 5 costs about 20% more there, with ranges that overlap. The other rows also have UUIDs and up to 16 times as many HTTP requests.
The busiest validator of the last row is probably the node of the hot account's member. None of this was profiled. These runs are too short for version 4's lookup of every ID, which version 5 removes.
