# `watch` skipped its audits without a note

**Found by** an independent test of payments, and by a review.

**How it showed.** A proxy omitted a credit from the stream. `watch` exited with 0 about 295 blocks later, without a note, if the proxy answered `halted` for balance proofs,
or delayed a stream from `--cursor latest` by 30 blocks. A `watch` that ended during an audit dropped that audit.

**Cause.** An audit that proved nothing returned the same as one that passed. Without a cursor, only a balance within the last 18 blocks could be the start.

**Fix.** An audit takes its start from the counted entries if the block is older, so the delayed stream fails with exit code 1. `halted` is a dispute, as for `balance`, with exit code 3.
Each range that an audit does not prove has a note, and so has one whose audit is interrupted or overdue at the end.

**What remains.** A late stream of accounts with over 1,024 entries has only the notes, for [the same reason](entry-counts.md) as an old balance.

**Cost.** Up to 1,024 entries per audit until a start is proven.

**Tests.** `TestWatchFromTheLatestBlockDetectsAnOmissionInALateStream`, `TestWatchIsDisputedIfTheNodeRefusesProofsAsHalted` and `TestWatchThatEndsDuringAnAuditReportsAnUnprovenRange`.
