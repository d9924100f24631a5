# A keeper's hedge queued behind the job that it hedged

**Found by** a tester of version 5, from reading. A test confirmed it.

**Cause.** A node asks the archive nodes when the search of its own index takes half a slot. It verified their signatures on the lane of that search, so its payments waited for the slow disk anyway.

**Fix.** The signatures have a lane of their own, `LaneAttestations`.

**Test.** `TestArchiveNodesReplaceAStalledSearchOfTheOwnIndex`.
