# Connections, unfinished headers and buffered bodies exhausted memory

**Found by** a review of the API's limits, and then by measurement.

**How it showed.** Peak RSS in MiB of one node with TLS, which shared 3 cores with the load. Each number is one run.

| Load | Before | After |
| --- | --- | --- |
| 4,000 connections **without the token**, each with an unfinished header of 19 kB in short lines | 2,071, 1,744 | 334 |
| 9,000 such connections with the token | 1,392, 2,165 | 585 |
| 9,000 idle HTTP/2 connections | 859, 833 | 838 |
| 64,000 finished uploads of 16 kB on 16 connections | 1,604, 1,749 | 908 |
| 100,000 on 1,000 connections | 2,701 | 1,213 |
| 120,000 waiting requests on 5,000 connections | 2,122 | 1,074 |
| 16,000 uploads of 1 MB that wait for `Marrow-Min-Height`, on 1,000 connections | 8,268 | 916 |

During the last load, a member's transfer took up to 38 s before and 9 s after; none failed. The machine's limit on descriptors allowed 10,000 connections. At 90 kB each, 65,536 would take 5.6 GiB.

**Cause.** Each kind of request had a limit, but their sum had none, and nothing counted what net/http holds before a handler reads it.

**Fix.** Each connection has an estimate of its memory: a base, TLS buffers, streams, handlers, headers, unread input, bodies and unsent responses. Beyond 640 MiB in total, the node closes the oldest connections that
are idle or lack the token, and then the largest. The limit of submissions is halved, so that ordinary overload gets `overloaded` first. An HTTP/1.1 header ends after 128 lines. Counting those needs the plaintext,
so the listener now removes TLS. The garbage collector's headroom is set after each collection, not only after each block.

`abortOldest` also scanned all stalled requests for one with a large body or response, at 9 ms per call among 60,000. Each kind now has its own queue.

**On the way.** Counting unread input from the handler's start left 2,349 MiB in the last load, and from the stream's start 2,291 MiB. Connections were closed faster than their handlers ended.
Connections with unread input now pause while closed ones still hold over 80 MiB.

**Cost.** About 10,000 connections and 32,768 waiting submissions, instead of 65,536 each. `bench-api --rate 4000` on shared cores used 236, 240 and 229 µs of CPU per request before, and 238, 226 and 264 after.

**What remains.** Members share one token, so an eviction cannot tell a busy honest connection from a hostile one. Its client repeats the requests.
No order of eviction helps: a hostile client can give each of its connections the size and the age of the honest one. Its address does not either, because members behind one proxy
would then be evicted first. `TestSmallConnectionsDoNotEvictAnotherClientsUpload` is an expected failure.

**Tests.** `TestConnectionsShareOneMemoryLimit`, `TestUnfinishedHeaderWithManyLinesClosesItsConnection`, `TestSearchForAStalledResponseSkipsOtherRequests`.
