# A sync filled a slow link with repetitions

**Found by** the reproduction of [a standby's old balances](standby-of-a-large-key-serves-old-balances.md), and for snapshots by an independent test of the operator's procedures.

**How it showed.** With a link of 60 KB/s, 500 ms slots and a backlog of 15,000 transfers (about 1 MB), an observer and a standby each received 4 MB in 70 s and stayed at height 0. They gave no wrong answer.
With 240 kB/s and 250 ms slots, an erased validator stayed at 1 of 5 chunks of a snapshot while it received 16.7 MB.

**Cause.** An overdue request frees its part of the window and is repeated. On a slow own link every request is overdue, so the queue grew beyond `ResponseTimeout`, and each response was discarded on arrival.

**Fix.** A request of a sync keeps its part of the window while data arrives, and every other connected peer has an overdue request too. A minority of stalled peers cannot cause that state.
Without the condition on arriving data, a sync resumed late after a partition.

That rule fails with many peers, or with one that gets no request. Three more cover those cases:

- A source whose response took over 2 slots gets one request at a time, and none that duplicates a recent request to another slow source. Only a source's own latency throttles it, so Byzantine peers cannot throttle a fast one.
- A response counts for 256 slots. The request still leaves the accounting after 16.
- A probe renews the lease of the snapshot that it names. Otherwise a source without a request for 32 blocks deleted it and offered a newer one, and the download started again.

A first version also measured the probes for offers. Their small, timely responses ended the throttling, so they and timely refusals are now ignored.

**Cost.** If an only peer keeps sending but drops a request, the repetition comes after 16 slots; after up to 32 if its previous response was slow. The throttling caused [a regression](slow-source-stayed-throttled.md).
With three peers, the backlog takes 29 to 37 s. The snapshot of 4 to 5 MB takes about 45 s and 10.7 MB at 240 kB/s, and about 145 s and 17 MB at 120 kB/s. The rest of those bytes are concurrent replay, live
traffic, offers, and the duplicates that are requested before the first slow response. Parts arrive out of order, so the reported chunk count lags.

**Tests.** Those in `resolver/slow_link_test.go`, and `TestProbeRenewsTheLeaseOfItsSnapshot`. All fail without the fixes, except `TestSlowSourceDoesNotThrottleOthers`, which guards against a regression.
