# Withheld batches cost a correct leader its view

**Found by** `TestRandomResourceFaults`, seeds 850 and 1439 at 3c61a0d.

**Seed 850.** A correct validator reminded the leader of a batch. It had led the previous view, and the resolver queued the fetch behind the batches that it had announced there, which a faulty
validator offered and did not serve. The request left 1.8 s later. Reminders now have their own queue per sender. Enabled only in the failing view, that fixes the same run.
The test is `TestReminderDoesNotWaitBehindItsSendersAnnouncements`.

**Seed 1439.** Two faulty validators reported batches and approved nothing. The quorum then needed a validator that ignored their disseminator. It lacked 1,600 small batches,
and fetched 553 before the view ended. Each request took 9 KiB of the resolver's window, and only 64 inquiries were open. Both limits now follow the average size of the view's fetched items,
up to five times as many.

| Change | Seeds of 20 in which `TestValidatorFetchesManySmallBatchesWithinTheView` passes |
| --- | --- |
| None | 0 |
| 256 open inquiries | 4 |
| Both limits follow the size | 20 |

**Cost.** If large items follow small ones, one window holds up to five times as many of them.

## Seeds 1653 and 2626 at e26fa9a

**Seed 1653.** The quorum needed a validator that lacked 2,200 small batches. A faulty validator's offer came 17 ms before the others, got the 29 requests that fill the resolver's window,
and served none. They became overdue one by one over 1.6 s. Now a first request goes to another offerer once half of the minimum window is open at the first, and waits up to one round trip for
such an offer. That adds no copy. The same seed passes, and `TestFirstOffererDoesNotOccupyTheFetchWindow` passes with 20 of 20 seeds, against 11 before.

**Cost.** Items beyond 128 KiB that only one peer holds are requested one round trip later. `TestBurstOnFullLinksKeepsGoodputAndFinality` settles 11,140 transfers per second, against 10,076, in one run each.

**Seed 2626** was an error of the check. The leader proposed a justified block again, and all five validators signed both votes. Meanwhile a collector of the previous view completed that view's
certificate, so the block's proof named the earlier view. The check now accepts a view during which the block of its own proposal becomes final. With only that change, the seed passes.

## Seeds 512, 689 and 874 at c36c956

After those changes, 3 of 3,000 seeds still lost one view.

**Seeds 512 and 874.** Faulty validators' reports made thousands of small batches orderable, and a correct validator fetches about 900 per second at a round trip of 80 ms. Faster fetching had only moved
that threshold. A leader now orders or announces at most 256 batches below 4 KiB of one sender per block. Further senders get half of the rest of 512, and at least the 32 that validators expect.
`TestWindowOfSmallBatchesCostsNoView` passes with 8 of 8 seeds, against none before. The limit alone now satisfies the earlier fetch tests, so `TestValidatorFetchesManyPaddedBatchesWithinTheView` repeats them with batches of 4 KiB.

**Seed 689** failed even with 210 batches in the block. Two faulty validators offered them first and served none. Each retry went to the second, although its other requests were overdue, because offerers were admitted
in the order of their offers. A retry now prefers an offerer without failures, which adds no copy. The test is `TestSecondRequestSkipsAFailingOfferer`.

**Cost.** A correct disseminator's small batches beyond its share wait for the next block. Those that have waited through a stall of 4 slots are exempt (`TestSmallBatchesAreLimitedExceptAfterAStall`).

## Still open

The same attack with batches of 4 KiB costs the view, and `TestWindowOfPaddedBatchesCostsNoView` is an expected failure. A limit on those by size alone would also apply to correct disseminators under load.
