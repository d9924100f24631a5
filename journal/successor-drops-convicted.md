# A convicted validator kept its deposit on the successor

Found by an independent test of the operator's tools. After finality had stopped, a node answered `convicted` for a double vote. The export from its home had no penalty.

**Cause.** The export read votes only from blocks and reports.

**Fix.** It also reads the slashers' pooled evidence, and their logged votes from the fork point on, and verifies them. An offense of a replacement key that only a discarded block has registered
costs the deposit too. Reading each member's own home would give members different genesis files, so only the homes that all need count. If the own home alone has a conviction,
the export fails and asks for it to be shared.

**Test.** `TestSuccessorPenalizesAnOffenseThatNoBlockRecords`.
