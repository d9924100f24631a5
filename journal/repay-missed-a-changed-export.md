# `genesis repay` repeated a payment that `pay` had settled as a changed export

**Found by** an independent test of clients.

**How it showed.** A discarded payment was exported with a new `UETR` and a purpose, and paid on the successor. `genesis repay` paid it again. In the other order, `pay` refused.

**Cause.** `genesis repay` compared only equal references and tags.

**Fix.** It also applies the rules of `pay` to the two fingerprints, with either as the later export.

**Cost.** It refuses the distinct payments that a payment key refuses.

**Tests.** `TestRepayComparesExportsWithOneEndToEndIDAndDayByTheirTexts`, `TestRepaySkipsAPaymentWhoseUETROrTxIDHasSettledWithAnotherTag`.
