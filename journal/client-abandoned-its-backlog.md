# A client that lacks CPU time abandons its backlog

This is open.

## How it showed

`scenarios/long/erased-stake.toml` ran on two crowded cores. Finality resumed after 13 s, but 5% of the transfers still had no receipt 100 s later.
Most failed attempts were "node does not answer liveness probes", for all nodes in turn. Among 640 validators, one of seven load machines ran up to 10 s late in a burst.
Its clients showed the same error for 40 s, and a p99 of over 9 s, while the others had 3.5 s.

## Likely cause

A probe waits behind the client's own work. The client then takes the node for silent, and sends all open requests to the next one, which is more work. Only refusals have a throttle.

A stall of 14 s on links of 25 Mbit/s shows it with two cores for seven validators and the load, and not with six.

## What failed

The commit "Try a longer timeout for probes after false alarms" doubles the timeout whenever an abandoned node answers at once, from the second time on.

| A stall of 20 s at 5,500/s on two cores, three runs each | Attempts abandoned as silent | p99 from 39 s after the stall, s |
| --- | --- | --- |
| Without it | 33,000 to 71,000 | 21 to 33 |
| With it | 34,000 to 60,000 | 23 to 28 |

That is no gain, so it was removed. The validators were short of CPU time too, so these runs may not isolate the client. The next step is a run in which only the client lacks it.

## Tests

`TestCallEndsWhileAllAnswersAreLate` is the expected failure.
