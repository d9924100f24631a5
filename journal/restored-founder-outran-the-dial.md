# A restored founder became active before a dialer could stop it

**Found by** an independent test of the core, in two forms.

**Symptom.** A [restored founder](restored-founder.md) forked the ledger although the later validators dialed it: over links with a delay of 200 ms, or after taking over 1.5 s to open its data.

**Cause.** The wait of 1.5 s began with the process, not with its listener. It also covered only the dialer's backoff, and not the round trips of the hello, TLS and the request.
And a dialer opened no session within 2 s of its last one, even with a new process.

**Fix.** The wait begins when the mesh accepts connections, and lasts while an unlisted dialer's handshake or session is in progress. A new process gets a session at once.

**Cost.** Without current state, recovery is later by the time to open the data. A stranger can delay it by 10 s, and a connection without a hello by 1 s.

**Remainder.** A first packet that takes longer than the wait is like a partition, which is a known issue.

**Tests.** `TestRecoveryWaitsForTheSessionOfAnUnlistedDialer` and `TestSilentDialerIsAwaitedForABoundedTime`. With delays of 200 and 350 ms, the script forked at
its seventh and first restore before the fix, and in none of 16 after it.
