# A receipt was verified against the node's own genesis

**Found by** a documented limit.

**How it showed.** Without a genesis file, `receipt` verified another network's payment through a loopback tunnel.

**Cause.** Commands took the genesis from any loopback URL.

**Fix.** Commands that sign or verify always need the genesis file.

**Cost.** Scripts for a local node must set `MARROW_GENESIS`, as all documented examples do.

**Test.** `TestGenesisIsNeverTakenFromALoopbackNode`.
