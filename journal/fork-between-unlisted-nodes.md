# A fork went unnoticed after a transport key was replaced

**Found by** an independent test of the operator's procedures.

**How it showed.** A node replaced its transport key on one branch of a fork. The other branch refused its connections and kept settling, and
no node had a report after 40 s.

**Cause.** Proofs travelled only between peers, and each branch has its own list of peers.

**Fix.** A dial that ends in a disagreement about either key becomes an unlisted session, with its own ALPN protocol. The acceptor runs the usual
search against the dialer, and sends its own branch once the dialer has proven a fork. Proofs verify themselves, so the sender needs no authority. A node
behind its checkpoint ignores these proofs, as it does those of peers.

| Rejected by argument | Why |
| --- | --- |
| Accept the replaced key | It admits the key's thief, and the owner no longer has it. |
| Send the latest proof with the refusal | A proof from a later era of the other branch shows no conflict. That takes the search. |
| Serve only keys that the own ledger lists | Both sides can have replaced theirs. |

**Cost.** Whoever answers at a listed address can read block hashes and finality proofs, but no transaction. An outsider can make a node verify a proof, twice
per second and host, from at most eight hosts. Eight hosts that hold their sessions open delay this path, and no other. Nodes of two branches that have also
changed all their addresses never meet, and `audit` must compare them.

**Tests.** `TestDialOpensAnUnlistedSessionIfDirectoriesDisagree`, `TestUnlistedSessionHaltsBothSides`, `TestUnlistedDialerWithoutAForkGetsNoProof`,
`TestUnlistedNodeCannotHaltANodeBehindItsCheckpoint`.
