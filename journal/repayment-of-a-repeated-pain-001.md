# `genesis repay` paid a pain.001 that had been repeated

**Found by** an independent tester. A member repeated a discarded payment on the successor with a new `EndToEndId`, and `genesis repay` paid it again.

**Cause.** [The check](repayment-under-a-new-id.md) exempted any two payments of messages, for the sake of hubs. Every digest of a pain.001 covers its `EndToEndId`.

**Fix.** Only two payments that both have a `UETR` or a `TxId` are exempt. [A later fix](repayment-under-new-bank-references.md) compares most of those.

**Cost.** A treasurer's equal amounts to one account need `--confirm-new`, as those of a table do. Beside 1,000,000 entries of the member and further load, a run took 11 to 15 s.

**Tests.** `TestRepaySkipsATransferThatWasRepeatedUnderANewID`.
