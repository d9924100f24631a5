# A restored validator whose peers are all new stays out

**Found by** an independent test of small validator sets. A network of two validators stopped until the restored one got a checkpoint.

**Cause.** Its ledger and checkpoint list no running node. The later validator dials it and proves a later block, which stops recovery, but an unlisted dialer cannot serve a sync.

**Not fixed.** A sync from unlisted dialers would let any host with one public finality proof send large responses, which [was rejected before](missed-transport-key.md).
A bounded form was not built. The README now lists the issue.

**Tests.** `TestRestoredValidatorWhosePeersAreAllNewRecovers` is an expected failure. `TestRestoredValidatorWhosePeersAreAllNewRecoversWithACheckpoint` covers the runbook's step.
