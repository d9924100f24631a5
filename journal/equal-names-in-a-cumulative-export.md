# A second payee of one name was refused as a repeat

**Found by** an independent tester. A first export paid one John Smith. A second had that payment and an equal one to another John Smith, which got `RJCT` with `AM05`, also from a gateway, which has no `--confirm-new`. 6412435f paid it.

**Cause.** Payments of one message may share a [name digest](third-secondary-id.md), but the check compared the headers of the two messages, which differ.

**Fix.** A shared digest refuses nothing if the payment that has used it is in this message under its own ID. That also shows that the exporter keeps its IDs.

**Test.** `TestCumulativeExportPaysAnotherAccountOfOneName`.
