# A batch's age from earlier views convicted a leader

**Found by** the simulator, at seed 322008 of `TestRandomResourceFaults` at commit dc2c86c: a correct leader was replaced as slow.

**Cause.** A faulty disseminator had withheld a batch from the next leader. It had waited 1.3 s under the previous one. The new leader distrusted the sender at first, so it got no reminder.
When it trusted the sender again, validators sent their first reminder and their timeout in the same step.

**Fix.** A batch of a distrusted sender loses the age that it had before the view.

**Cost.** A faulty leader can postpone the verdict on such batches to about 0.4 slots after the start of its view. It could already exempt half of the disseminators for the whole view.

**Test.** `TestBatchOfADistrustedSenderLosesItsAgeFromEarlierViews` fails without the fix. The seed passes with it. Seed 322180 had the same symptom; it passed before the fix on later code, and was not traced.
