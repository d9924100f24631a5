# Nodes did not return to a store that worked, or noticed its failure late

A tester found each of these on real processes.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| `store-retry-outlasts-repair`: finality resumed 53 s after a repair. | The probe only read, so returns failed, and each doubled the delay. | The probe writes. No delay applies while a permit may be lacking. Now 0.2 s. | `TestCheckWriteFailsOnAServerThatOnlyReads`, `TestRepeatedOutagesOfAllStoresDoNotDelayFinality` |
| `takeover-late-without-store`: 10.7 s | A standby makes no swap, so it registered an incarnation that it then lost. | A standby or candidate probes its store once per slot, and leaves it on a failure. That alone gave 5.9 to 10.7 s, because a swap behind the probe added its own timeout. Both now fail together: 4.9 to 8.0 s in 15 runs. | `TestIdleStandbyLeavesAFailedStoreAndReturns`, `TestCallBehindASilentOneFailsWithIt` |
| `start-waits-over-30-seconds`: 37 s | Two calls followed the wait, and its last call outlasted it. | No call begins after 27 s, and those of the remaining start fail at once. Now 28.1 s. | `TestStartWithASilentStoreHasOneTimeout` |
| `emptied-tmpfs-never-returns` | Only the start created the directory. | The store creates and checks it before each new entry. | `TestVolatileStoreRecreatesItsDirectory` |
| `setgid-shm-disables-store` | The mode was compared exactly, and every failure was silent. | Only the permissions count. A failure is logged, and raises `digest_store_failing` if tmpfs is the configured store. | `TestTmpfsDirectoryMustBePrivate` |

**Cost.** A standby with a persistent store makes one read and one write per slot.
