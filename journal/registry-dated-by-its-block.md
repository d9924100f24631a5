# A gateway dated its registry by the arrival

**Found by** a tester of version 5: `replaced-key-still-encrypted-to` and `new-account-reported-unknown`.

**How it showed.** A gateway with one cut-off node encrypted to a replaced key for 4.4 slots, where three are promised. A payment to a new account was refused as unknown.

**Cause.** A proof could be two slots old at its arrival, and then served for four more. A proof that arrived after a request counted as later than it, although it shows the parent of its block.

**Fix.** `ReadDatedRegistry` returns the time of the proof's block. Details need a block that is at most three slots older than their request, by the local clock, which no node can move.
A refusal needs a block whose parent is current. Readiness keeps its former bound of six slots.

**Rejected.** Waiting for a block later than the local clock, as `ReadRegistry` does, would delay payments by twice the clock's lead.

**Tests.** `TestKeysAreDatedByTheBlockOfTheirProof`, and the payments to new accounts in `TestNegativeAnswerOfARouteNeedsACurrentBlock`.

**Cost.** A refusal takes up to two slots. If the gateway's clock is more than about a slot ahead, payments with details wait for the difference.
With 2 s slots and nodes of 6412435f, they took 2 s with a clock 20 s behind or 3 s ahead, 6 s with one 8 s ahead, and 18 s with one 20 s ahead. Holds without details took 2 s with each.
