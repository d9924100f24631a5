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
