# Finding a fork

## Problem

Rule 25 has a node fetch a peer's era proofs and verify the peer's latest finality under that branch's validator sets. That work grows
with the number of eras that the peer claims, so a liar chooses its size. It also does not yield the certificates that claim 3 needs.

## Design

The node searches for the first height at which the peer's block hashes differ, 16 heights per request. The two blocks at that height
have one parent, and so one validator set, which the node already has. The peer's finality proof for that height proves the fork
under that set, however many eras either side has passed since. The certificates in the same blocks complete claim 3. No foreign
validator set is ever built. The same search and analysis serve `marrow audit`.

A proof that a peer shows for a height which the node has finalized is also checked directly, so the node halts even if that peer
never answers. The last certificate is verified first and alone, so a forged proof with 1,024 certificates costs one pairing. Each
peer has its own investigation, with a pause after failures that doubles up to 16 slots. A shared limit on concurrent
investigations was rejected, because stalling liars would occupy it.

In one run of `scenarios/fork.toml` (12 processes, 1 s slots), all 12 nodes had their report 0.16 s after the first one verified the
conflict.

## Wrong guesses

- A report could at first start at any height with different blocks. A node would then report the height of whichever proof it saw
  first, and differ from the audit. The format now requires a common parent.
- The report listed every conflicting pair of certificates. The test that mutates each part of a document showed that a record could
  be repeated without failing verification. Each record must now name an offender that no other does.
