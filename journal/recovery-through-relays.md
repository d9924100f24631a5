# A restarted validator could not recover through relays

**Found by** a documented limit.

**Symptom.** A validator that restarted while its link to a part of the quorum was cut waited until the link returned.

**Cause.** Envelopes carried no queries or replies, and a new process searched no routes.

**Fix.** From protocol version 4 they do. An envelope authenticates both instances and the nonce, as a connection does, so rule 12 is unchanged. From its second slot, a process searches
relays for the validators that its query lacks.

Rule 14 needs care: a validator that is connected to neither instance of a pair would reply to both. So a relay forwards only the queries of the instance that it prefers, and
standbys and validators with several addresses send none through relays.

**Still open.**

- Those pairs need direct replies (`TestStandbyTakesOverThroughARelay`).
- A new era's quorum that reaches no node which knows the era waits (`TestQuorumOfAnUnknownEraFinalizes`). No fix is possible: its validators see the same as in a run in which the era has not ended.

**Tests.** `TestRestartedValidatorRecoversThroughARelay`, `TestRestoredValidatorRecoversThroughARelay`, `TestSecondInstanceDoesNotTakeOverThroughARelay`.
