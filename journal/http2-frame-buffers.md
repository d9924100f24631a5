# Connections without the token exhausted memory

**Found by** an independent test of the API.

**How it showed.** 3,000 HTTP/2 connections each sent one frame of 1 MB and stayed open. The peak RSS was 3,086 MiB.

**Cause.** The library accepts frames of 1 MiB by default, and keeps the buffer of a connection's largest one.

**Fix.** The node announces frames of at most 16 KiB, the protocol's default. The script then ends at the first closed connection. A copy that goes on peaks at 95 MiB,
and at 304 MiB with valid frames.

**Test.** `TestLargeFrameIsRefused`.
