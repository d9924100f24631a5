# A node that was shown a valid fork report kept settling

**Found by** a tester of version 5 (`slashing/submitted-fork-report-does-not-halt`). `evidence submit` exited with 0, and the node penalized the offenders and settled on.

**Cause.** The command sent only the report's evidence, and refused a report without any. The API had no route for the finality proofs.

**Fix.** `POST /v1/fork-report` passes the report to the watcher, which halts by the same rule as for a peer's proof. The command sends it before the evidence.

- The node verifies the report under its own set of that era. The report's own steps from genesis do not count, because paid-out keys can sign steps to any era.
- Comparing each branch with the node's history was not enough. It misses a node below the fork, and a report whose second branch is a step. Such a node keeps the report itself, and appends it to its notices.
  A new kind of message would have been cleaner, but it changes the draws of the simulator's adversary, and so what each recorded seed tests.
- A node on a third branch that left earlier keeps its own report, whose disputed height is lower.

**Limits.** A node that lacks the report's era answers `not_ready`, and does not keep the report. A report from an era that only another branch has is refused; one between that branch and the node's own halts it.
A peer of 6412435f cannot decode a notice with a report. It disconnected the sender and kept settling. The sender now asks each peer for its hashes at the two branches,
and first sends the branch that the peer contradicts, as a plain notice. Sending the branches in turn failed: a peer pauses after a branch that it shares, and so kept dropping the other.
A node of 6412435f that is itself below the fork halts only once it has a disputed block. `TestReportShownToALaggingNodeHaltsPeersThatReadNoReport` covers this.

**Cost.** One report at a time is verified, on the lane of unsolicited votes.

**Tests.** `TestShownReportOfEachKindHaltsEveryNode` and three more in `forkwatch`, with three mutants, and `TestForkReportWithoutEvidenceReachesTheNode`.
