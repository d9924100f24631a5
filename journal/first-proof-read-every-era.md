# After a start, a proof from genesis waited for all eras to be read

- **Found by:** a documented limit.
- **Cause:** the prover derives any validator set from that of every 256th era, and kept those only in memory.
- **Fix:** it writes each to a file. It uses one only if its hash is the `next_set_hash` in the previous era's proof, and otherwise derives and writes it again.
- **Cost:** 46 kB per 256 eras at 640 validators. The first start after an upgrade or a sync still reads every era.
- **Test:** `TestFirstProofAfterAStartDoesNotReadEveryEra`.
