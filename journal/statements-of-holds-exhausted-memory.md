# Statements of accepted holds exhausted a node's memory

**Found by** a tester of version 5 (`limits/statements-of-holds-exhaust-memory`). 500 downloads of a statement with 256 accepted holds of 32 KiB of details raised resident memory from 84 to 4,622 MiB.

**Cause.** A scan read the openings of a whole page of 256 later outcomes, and kept them while its stream wrote. A page of open payments read as many beyond its limit.

**Fix.** Both read through `ScanOpenings`, which holds 256 KiB of details at a time. A scan yields within a page, and reads no opening before its cursor. The case peaks at 465 MiB.

**Cost.** None up to 1 KiB of details per payment. Larger openings in another order than their blocks are read about twice. A stream still holds the entries of one batch, which has at most 1 MiB.

**Test.** `TestStatementsHoldFewDetailsOfAcceptedHolds`.
