# A successor's statement from its genesis time omitted a block

Found in a review of the export.

**Cause.** The genesis had the time of the exported block, and `from` is inclusive.

**Fix.** A successor starts 1 ms later, and `--start` must follow the block unless that is in the future. A successor of an earlier release refuses that millisecond.
Refusing it everywhere would break the first daily statement of a successor that starts at midnight.

**Cost.** None.

**Test.** `TestSuccessorStartsAfterTheExportedBlock`, `TestSuccessorRefusesAStatementBeforeItsGenesis`.
