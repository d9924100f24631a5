# The backlog of a burst

After a burst, its refused transfers are retried, and they competed with new ones: a burst of 10 s delayed everything for
53 s. The targets are a refusal at once, goodput within 10% of its peak, and a normal p99 within 10 s of the burst's end.
**With real processes, the first two were missed, and the third narrowly.** [A later entry](overload-delay.md) continues.

## Retries get what new requests leave

A faster drain cannot meet the third target: nine times the load for 10 s takes far longer than 10 s. So retries come second. The node knows
one by the header `Marrow-Retry`, or by a fingerprint of a body that it has refused. In return, the refused transfers wait longer.

The allowance has to find the spare capacity. These are runs of the simulator with 12 validators on 12 Mbit/s links, which carry about
7,500 transfers/s, and a tenfold burst of 10 s. The clients of the simulator's peak loads now mark their retries.

| Allowance | p99 of the transfers after the burst, s |
| --- | --- |
| None | From 48 to 8, over 45 s |
| Cubic growth | Incidents of 5 to 30 |
| The nth timely block adds n/128, and a late one leaves 7/8 | 3.2 to 3.7 |
| n/512 and 3/4 | 2.45, with a slow drain |
| n/256 and 3/4 (chosen) | 2.43 from 10 s after the burst, while 5,134/s settle |

## What real connections added

The simulator has no HTTP. With four validators on one core, requests queued in the client's HTTP/2 connection, before the node could refuse them.

| Observation | Change |
| --- | --- |
| A status probe queued behind the uploads. The client took the node for silent, and cancelled and repeated all requests, without end. | A node that answers anything is not silent. |
| One `pending` answer moved all of a client's new requests to the next node, and overloaded that. | It stays with an overloaded node that still admits. |
| Small successes paid for as many retries of large requests. | A retry costs by its size. |
| New refusals, now sent at once, left the retries their whole budget too. | They are charged to that budget. |
| All requests in a queue of 20 s timed out. The node then read each settled transfer from disk again. | The timeout triples while other answers are late. |

`scenarios/long/tenfold-burst.toml` after the first change had a p99 of refusals of 13.7 s, and a worst p99 of 31.8 s from 10 s after the burst. After the next three,
these were 3.4 and 3.7 s. First attempts were back at 2.4 s after 8 s. The 3.7 s came 30 s after the burst, when the backlog's share grew faster than the capacity allowed.
The likely cause was that an allowance ended after two blocks without a refusal, while the retries only waited for their delayed answers. With eight blocks,
one run had 2.3 and 3.2 s, and no late rise. The scenario's limit is 3 s, and stays there. [performance.md](../docs/performance.md#overload) has the other runs.

## Not built

- Retries on a connection of their own, or with `Expect: 100-continue`. A refusal costs the reading of its body, which is probably most of the lost goodput.
- A bound on the client's unsent uploads. A queue in the client hides the overload from the node, which is why `overload-burst.toml` recovers slowly.
