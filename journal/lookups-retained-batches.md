# Lookups of old IDs exhausted memory

**Found by** an independent test of the API.

**How it showed.** Eight lookups of 600 IDs, each ID in another batch of 600 kB, raised the peak RSS to 2,323 MiB.

**Cause.** Each outcome pointed into the whole batch that was read for it. Repeated submissions held their outcomes in the same way, for all of `wait_ms`.

**Fix.** An outcome has a copy of its item, without the details. The same lookups peak at 156 MiB.

**Cost.** Five small allocations for each outcome that is read from history. New transfers do not take that path.

**Test.** `TestOutcomesRetainNoBatch`.
