# A distant sync source stayed throttled after one late response

**Found by** an independent test of [the fix for slow links](sync-filled-a-slow-link-with-repetitions.md), which had caused it.

**How it showed.** With 500 ms slots, a 200 ms round trip and 4 MB/s, a pause of the only source for 2 s raised the time for a 9 MB snapshot from 12 s to 84 s. No answer was wrong.

**Cause.** A source stayed slow until it responded within `BackgroundHedgeDelay`, which is less than a long round trip. Throttled tasks also polled only once per slot, so the rate was one part per slot.

**Fix.** The threshold now adds the expected transfer time and the server's wait, up to `SlowSourceLatency`. Each response of a slow source queues the throttled tasks again.

**Cost.** Seconds until the snapshot is installed, on crowded cores:

| Slot, round trip, link | Fault | Without throttling | With the bug | Fixed |
| --- | --- | --- | --- | --- |
| 500 ms, 200 ms, 4 MB/s | The source pauses for 2 s | 12 | 84 | 13 |
| 2 s, 760 ms, 4 MB/s | The link holds all data for 5 s | 35 | over 100 | 35 |
| 2 s, 600 ms, 400 kB/s | The same | 36 to 38 | 40 and 58 | 37 to 43 |

In two of three runs of the last row, the rate stayed low for about 10 s after the fault; the cause was not traced.
The original case of a slow link (240 kB/s, three sources) completes after 9.1 to 9.7 MB.

**Tests.** `TestThrottlingOfADistantSourceEnds` and `TestSlowSourceGetsTheNextRequestWhenItResponds`. Both fail without the fix.
