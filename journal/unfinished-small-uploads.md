# Unfinished small uploads exhausted memory

**Found by** an independent test of the API.

**How it showed.** 60,000 unfinished submissions of 16,000 bytes took 2,605 MiB, and as many of one byte without a declared length took 1,142 MiB.

**Cause.** Bodies below 16 KiB, headers, and 64 KiB of buffers for each other body counted against no limit. The garbage collector allowed 2.5 times that memory on top.

**Fix.** Bodies above 2 KiB count as they arrive, and a buffer grows only with them. Headers above 4 KiB have a limit of their own, beyond which their connection is closed.
Waiting requests give the collector at most 512 MiB of headroom. The two runs peak at about 700 MiB.

**On the way.** A first fix charged a small body's declared length at once, and headers to the same limit. A second test filled that limit with 280 kB/s, and showed that the
names in a `Trailer` header did not count. Answering such requests with a refusal still exhausted memory, because the refusals queued.

**Cost.** A request of 2 to 16 KiB can get `overloaded` while bodies exceed their limit. 60,000 finished uploads peaked at 1,232 MiB in one run, against 934 to 1,174 before.

**Test.** `TestUnfinishedUploadsHaveBoundedMemory`, `TestWaitingRequestsAddBoundedHeadroom`, `TestDeclaredLengthsAndHeadersDoNotDisplaceBodies`.
The last missed an injected bug in one of five runs, because uploads that are over a second old can be displaced. It now reads the charged bytes, and caught each of two such bugs in ten of ten runs.
