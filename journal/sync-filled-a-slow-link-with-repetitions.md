# A sync filled a slow link with repetitions

**Found by** the reproduction of [a standby's old balances](standby-of-a-large-key-serves-old-balances.md).

**How it showed.** With a link of 60 KB/s, 500 ms slots and a backlog of 15,000 transfers (about 1 MB), an observer and a standby each received 4 MB in 70 s and stayed at height 0. They gave no wrong answer.

**Cause.** An overdue request frees its part of the window and is repeated. On a slow own link every request is overdue, so the queue grew beyond `ResponseTimeout`, and each response was discarded on arrival.

**Fix.** A request of a sync keeps its part of the window while data arrives, and every other connected peer has an overdue request too. A minority of stalled peers cannot cause that state.
Without the condition on arriving data, a sync resumed late after a partition.

**Still open.** With many peers the queue is too long before all are overdue: the test passes with 3, and fails narrowly with 16. One peer that gets no request disables the rule.
A fixed number of overdue peers would cover both, but that many Byzantine ones could then hold the window for 16 slots at a time. Left to try: measure the own link's queue with probes, including late answers.

**Cost.** If an only peer keeps sending but drops a request, the repetition comes after 16 slots. The same backlog now takes 22 s with one peer, 37 s with two, and 43 to 83 s with three.

**Tests.** `TestSyncFromOnePeerCompletesOnASlowLink` and `TestSyncFromThreePeersCompletesOnASlowLink` fail without the fix. `TestSyncBesideAnIdlePeerCompletesOnASlowLink` is an expected failure.
