# Finding a fork

## Problem

Rule 25 has a node fetch a peer's era proofs and verify the peer's latest finality under that branch's validator sets. That work grows
with the number of eras that the peer claims, so a faulty peer chooses its size. It also does not yield the certificates that claim 3 needs.

## Design

The node searches for the first height at which the peer's block hashes differ, 16 heights per request. The two blocks at that height
have one parent, and so one validator set, which the node already has. The peer's finality proof for that height proves the fork
under that set, however many eras either side has passed since. The certificates in the same blocks complete claim 3. No foreign
validator set is ever built. The same search and analysis serve `marrow audit`.

A proof that a peer shows for a height which the node has finalized is also checked directly, so the node halts even if that peer
never answers. The last certificate is verified first and alone, so a forged proof with 1,024 certificates costs one pairing. Each
peer has its own investigation, with a pause after failures that doubles up to 16 slots. A shared limit on concurrent
investigations was rejected, because stalling faulty peers would occupy it.

In one run of `scenarios/fork.toml` (12 processes, 1 s slots), all 12 nodes had their report 0.16 s after the first one verified the
conflict.

## Wrong guesses

- A report could at first start at any height with different blocks. A node would then report the height of whichever proof it saw
  first, and differ from the audit. The format now requires a common parent.
- The report listed every conflicting pair of certificates. The test that mutates each part of a document showed that a record could
  be repeated without failing verification. Each record must now name an offender that no other does.

## Proofs with an unjustified source

A finality proof has the certificates on its own block, but not those that justify its source. A quorum can sign a sibling of a final
block with the links `r-1 -> r` and `r -> r+1` for a huge `r`. Nothing surrounds anything, `verify` accepts it, and nodes halted without a report.

| Option | Result |
| --- | --- |
| Proofs include the path from the era's anchor | Two certificates of about 260 bytes per block of the era, 22 MB for a day. Released receipts would still verify without it. Not built. |
| A third slashing rule for two finalizing votes | The rules allow exactly two. |
| The signer keeps its finalizing votes on one chain, and the report names the overlap of two finalizing certificates | Chosen. No format of a proof changes. |

A signer that always proves descent cannot vote after a snapshot sync until its backfill reaches its last vote, which can take hours and
stalls a quorum that needs it. But a proof reaches only 64 ancestors. The signer therefore proves descent within 65 blocks, and beyond that
checks only the order of the headers. That is exactly what a report can show. It follows parent hashes itself: the store's block at the
old height may be from before the snapshot, and so on another branch.

The requirement of a common parent, listed above as a fix, was itself a wrong guess: a forged header can name any parent. A node now
reports at once and replaces the report when the search finds a better one. The test that mutates documents then showed that removing the
evidence or the ancestors from a report left a valid, weaker one. The flags `lacks_evidence` and `lacks_common_parent` make that explicit.

The window of 65 blocks first relied on the ordinary backfill. A random run with pruned peers then missed the deadline for finality, because
backfill asked for headers alone only after eight refusals. For a short gap it now asks for them first.
