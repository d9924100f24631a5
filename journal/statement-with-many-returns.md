# A camt.053 with many returns sent nothing for minutes

**Found by** an independent tester. With a node 80 ms away, a statement with 2,000 returns took 172 s before its first byte. A client with a timeout of 90 s got no statement with 5,120.

**Cause.** Each return was confirmed by its own lookup, after the previous one.

**Fix.** From an entry that claims to be a return, up to 1,024 entries wait, and 32 of their lookups run at once. The same statement takes 7 s.

**Test.** `TestCamtConfirmsReturnsConcurrentlyAndKeepsTheirOrder`.

**Cost.** The waiting entries take up to 32 MiB with the largest details. A statement without returns is unchanged.
