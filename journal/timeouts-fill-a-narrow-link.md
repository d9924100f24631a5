# Timeouts can keep a very narrow link full

- **Showed as:** `TestFullLinkIsDiagnosed` failed 6 of 112 runs under version 5. Two validators with 250 ms slots shared a link of 50 kB/s, and finalized nothing for 120 s.
- **Cause, from a trace of the sent messages:** 160 kB of payments made a queue of 3 s, so each validator took the other to be down, and views ended at once. One block was justified again and again,
  so each timeout and each answer grew to 1.5 kB. Those alone then exceeded the link. With 2 s slots the equivalent link has 6 kB/s.
- **Not new:** 5a69bec9 passed 128 of 128 runs with this load, and failed 3 of 48 with transactions twice as large. Version 5 sends its first two transactions in one message.
- **Wrong guesses:** a cold start without round-trip samples (3 of 48 still failed after three blocks). Keeping the oldest open probe, so that an answer behind a long queue counts (20 of 128 failed, on crowded cores).
- **Workaround:** the test is about the diagnosis, so its link and load became four times as large, and 128 of 128 runs passed.

## Fix

A connection is FIFO, so the answer to a probe proves that an earlier message has arrived. From its fourth send on, a timeout is repeated only after such an answer, or after two slots. The same holds
for an unchanged status to a peer whose answers take over a slot.

Simulated runs of 12 in which two validators settled a burst of 160 kB within 400 s, with 2 s slots:

| Link, kB/s | Before | Timeouts wait for an answer | Statuses too |
| --- | --- | --- | --- |
| 6.25 | 0 | 3 | 12 |
| 9 | 0 | 9 | 11 |
| 12.5 | 1 | 11 | 11 |
| 18 | 12 | 12 | 12 |

A limit of 2 kB per slot and recipient was tried first. At 6.25 kB/s, none of the runs that were read had settled after 210 s, because such a link buffers one packet and TCP gets a quarter of its rate.
In the run that still fails at 12.5 kB/s, the link delivered two messages per second, and a view change took longer than the highest limits. The test is `TestBurstOnAVeryNarrowLinkSettles`.
