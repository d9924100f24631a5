# A node that was behind denied a new member

**Found by** an independent test of the clients.

**How it showed.** `receipt` and `tx submit` exited with 1 and `unknown_member` for a settled transfer.

**Cause.** Lookups and entry streams are served while a node is behind, but checked the member against its old registry.

**Fix.** Such a node answers `behind` in place of every refusal that a later block can make untrue, also in submissions. A stream whose cursor is ahead of the node gets `not_ready`.

**Test.** `TestNodeThatIsBehindDeniesNoMemberOrAccount`, `TestStreamFromALaterCursorDeniesNoAccount`.
