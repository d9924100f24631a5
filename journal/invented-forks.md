# A fork report without slashable evidence

**Found by** a documented limit.

**How it shows.** A quorum signs the links `r-1 -> r` and `r -> r+1` for an invented header and a large `r`. The proof verifies, and nodes halt with a report that names a
third of the stake. The report has no double or surround vote. `marrow evidence submit` of it sent nothing, printed nothing and exited with 0.

**No fix is possible under the two slashing rules.** Both links lie above every round of the real chain, so they share no target with another vote, and surround none. No
vote surrounds them either, since it would need a target above `r+1`. So no pair of conflicting votes exists, and the brief allows a penalty only for such a pair. The verifier
could refuse the proof only if each proof showed that its source is justified, back to the era's anchor. That is 22 MB for a day
([fork-detection.md](fork-detection.md)), and released receipts, which lack it, would have to be refused.

A penalty for the two finalizing votes would be sound, because no intact process signs both. It would be a third slashing rule, and no ledger could apply it, since every node that sees the report halts.

**What is fixed.** `evidence submit` now says that such a report can penalize nobody. The report already names only signers of both proofs, and a successor network removes them.

**Tests.** `TestForkReportWithoutEvidenceIsNotSubmitted`. `TestInventedHeaderGivesSlashableEvidence` is an expected failure.
