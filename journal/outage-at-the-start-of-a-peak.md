# An outage at the start of a peak stopped finality

## How it showed

`TestOutageAfterAPeakDoesNotStopFinality` kills three of ten validators after 16 slots of the peak. A sweep over that time found gaps of up to 26 s when the outage came in the first three slots.

## Cause

[The budget](bound-on-lag.md) limits the disseminators' windows only once a block has reached it. Until then they followed the rules' limit of a block, and a failed view let them publish seven floors.
The slow validators had to receive and verify all of that before their timeouts and votes, which the quorum now needed. No block had shown any lag yet.

## Fix

All windows together are at most twice a usual block or the floor. A larger backlog could not reach the next block anyway, and it costs nothing while it waits at its disseminator.

| Cores of the slow validators, at a 32nd of the real sizes | Longest gap for an outage after 1 to 8 slots, s: before | After |
| --- | --- | --- |
| 0.003 | 25.9 | 5.9 |
| 0.0035 | 13.5 | 2.1 |
| 0.004 | 21.7 | 3.4 |
| 0.0045 | 6.4 | 6.1 |
| 0.005 | 2.1 | 2.7 |
| 0.007 | 6.5 | 5.1 |

The cost is that the first block after a stall has at most about two usual blocks, where its budget allows three.

## Tests

`TestOutageAtTheStartOfAPeakDoesNotStopFinality`.
