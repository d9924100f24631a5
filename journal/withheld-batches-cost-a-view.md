# Withheld batches cost a correct leader its view

**Found by** `TestRandomResourceFaults`, seeds 850 and 1439 at 3c61a0d.

**Seed 850.** A correct validator reminded the leader of a batch. It had led the previous view, and the resolver queued the fetch behind the batches that it had announced there, which a faulty
validator offered and did not serve. The request left 1.8 s later. Reminders now have their own queue per sender. Enabled only in the failing view, that fixes the same run.
The test is `TestReminderDoesNotWaitBehindItsSendersAnnouncements`.

**Seed 1439, still open.** Two faulty validators reported batches and approved nothing. The quorum then needed a validator that ignored their disseminator. It lacked 1,600 small batches,
and fetched 553 before the view ended, at one request each. A request for many keys would help, and was not built. The run loses one view, which is within the deadline.
`TestValidatorFetchesManySmallBatchesWithinTheView` is an expected failure.
