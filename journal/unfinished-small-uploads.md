# Unfinished small uploads exhausted memory

**Found by** an independent test of the API.

**How it showed.** 60,000 unfinished submissions of 16,000 bytes took 2,605 MiB, and as many of one byte without a declared length took 1,142 MiB.

**Cause.** Bodies below 16 KiB, headers, and 64 KiB of buffers for each other body counted against no limit. The garbage collector allowed 2.5 times that memory on top.

**Fix.** Bodies and headers above 2 KiB count. A buffer grows only with counted bytes, and waiting requests give the collector at most 512 MiB of headroom.
The two runs peak at about 700 MiB. A first attempt also grew the buffers of small declared bodies step by step, and 60,000 finished uploads then took 1,900 MiB
instead of 1,100. They now take about 300. A second test found that the names in a `Trailer` header did not count. They do now.

**Cost.** A request of 2 to 16 KiB can get `overloaded` while bodies exceed their limit.

**Test.** `TestUnfinishedUploadsHaveBoundedMemory`, `TestWaitingRequestsAddBoundedHeadroom`.
