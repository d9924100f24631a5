# Evidence with a key of protocol version 1 needed a checkpoint

**Found by** a documented limit.

**How it showed.** An evidence record or a fork report did not verify from genesis if it aggregated a key that was registered under version 1.

**Cause.** The verifier needs that key's proof of possession, and version 1 did not keep it in the state.

**Fix.** The operation that registered the key has the proof. The prover finds its block by bisecting the headers' `keys_hash`. An evidence export also reads the archive.
A fork report does not, because a hung archive would delay the halt. A node also copies these proofs to a file, at its first block after a start and every 1,024 blocks, so later pruning loses none.

**What remains.** If the node had already pruned that block, or never had it, and it is not archived, only the key's owner can make the proof again. Verifying without it would let a forged header frame a key.

**Cost.** One block read and 144 bytes per such key.

**Tests.** `TestEvidenceWithAVersion1KeyVerifiesFromGenesis`, `TestForkWithAVersion1KeyHaltsNodes`, `TestProofOfAVersion1KeyOutlastsPruningAndARestart`.
`TestEvidenceWithAPrunedVersion1KeyVerifiesFromGenesis` is an expected failure.
