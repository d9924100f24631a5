# Two votes of a quorum were never compared

**Found by** an independent test of the ledger.

**How it showed.** A key with 70% of the stake signed a double vote. Two nodes each stored a half, no penalty followed, and the key was paid out.

**Cause.** An aggregate with a quorum's stake was taken for a certificate, which blocks record anyway. So it was neither forwarded nor compared.

**Fix.** It is a stray vote until the node knows the link's permit. Only a node without recent blocks still takes one from a consensus message for a certificate.
It sees real ones all the time, and would forward them all.

**Cost.** A block can record a real certificate as a stray vote, if a client shows it to a node that has not seen it yet.

**Test.** `TestHalvesOfAQuorumMeet`. Its first version passed without the fix, because its links also surrounded real certificates.
