# A read-only archive looked healthy after a restart

- **Found by** a tester, who mounted the archive read-only, and restarted the node.
- **Cause:** the [test write](archive-probe-only-read.md) was named after its period of 256 blocks, so a start found the object of the former process, and wrote nothing.
- **Fix:** the object is named after the height. A running node still writes one per 256 blocks: each leaves an object, and no block is pruned before it was read back.
- **Cost:** one object of 15 bytes per start.
- **Test:** `TestRestartProbesTheArchiveWithANewWrite`.
