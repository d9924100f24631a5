# A long statement timed out after a change of stakes

**Found by** an independent test of the fixes to the clients.

**How it showed.** With a genesis and a round trip of 70 ms, `statement` of 2,400 blocks of an earlier era exited with 3 after a minute, although the node answered every request.

**Cause.** The client verified up to 8,192 entries before it passed on the first, and only an entry restarts the timeout. Each block of an earlier era needs its own proof,
and one lookup fetched up to 1,024 of them sequentially.

**Fix.** A batch has at most 128 blocks and a lookup 16, so eight lookups share the round trips. Pages of entries use the same lookups.
Counting each verified proof as progress was rejected: a node that fails at the same block in every retry would never time out.

**Cost.** More lookup requests if entries are spread over many blocks. That statement now takes 24 s, and 5 s without a change of stakes, as before.

**Test.** `TestStatementVerifiesFewBlocksBetweenEntries`.
