# A pair counted as one signer in a mass restart

**Found by** independent tests of version 5 on real processes: `former-primaries-fork`, `one-standby-lowers-restore-bound` and `restored-standby-blocks-restart`.

**Symptoms.**

- Three pairs failed over in turn, and their former primaries started again across a partition. Both sites finalized, and honest keys were convicted. Nothing was restored.
- A standby finalized with 52% of the stake. That stake was then restored beside the standby's primary, and a mass restart replaced the blocks.
- Both hosts of a pair had disks of the standby. Neither signed a mass restart, so finality stopped with all stake connected.

**Cause.** The proof of condition B needs one watermark per key, and a pair has two. Marked standbys abstained, but a replaced primary has no mark, and a standby also signs majority permits.

**Fix.** Both hosts approve a mass restart, and the exclusion of marked standbys is deleted (rule 14).

| Question | Choice, and why |
| --- | --- |
| Which host goes first? | The partner stores the link and answers without a signature. Only then does the other sign, so no approval exists that one watermark lacks. The vote for J does not wait. |
| Does the partner execute the block? | It adopts the sender's proofs with their blocks, because its watermark excludes lower sources after a takeover. It fetches the block while J is collected, so F rarely waits for it. |
| How does a leader list the partner? | The voting host names it in a `pair_notice`. A leader may reach only that host, or reach it only through relays. |
| Why a new message? | A node of 6412435f refuses a longer notice, but is not sent a kind that it lacks. Its relays refuse such a kind, so pair notices are relayed only from version 6. |
| What if a node ignores the notice? | A node behind its checkpoint dropped it, and later listed no partner, so its mass restarts failed. One seed of 800 showed that. It now handles pair notices like the others. |
| What about a pair without a second address? | Each host writes `data/partner` when they meet. The listing of a second address deletes that file, so the removal of the address ends the pair. A standby that still answers after the removal writes it again. |
| What if the partner is slow? | With a store delay of one slot, no mass restart completed in 100 slots: the others timed out each view, and stale queries queued on its disk. It now stores one query at a time, and the waiting host repeats its report of being slow, which lengthens the limits. Counting any late answer as slow failed 14 of about 700 seeds: a partner that refused a view held it open for 6 slots. |
| Does a confirmation end a pair? | No. The operator may start the other host later, across a partition. It waives the partner for one era, in memory, and only until that host is heard. |

**Tests.** `pair_restart_test.go` scripts the three cases with and without a second address, and `tables/pairs.toml` has a mutant for each rule.
`TestRandomFailovers` draws the faults together. [failover-seeds.md](failover-seeds.md) has its results, and the cost in availability.

**Limits.** Hosts that reach each other only through relays count as half a pair. A single host with two addresses does too. A leader of 6412435f lists no partner, so its mass restarts fail if they need an upgraded pair.
A primary with a slow store [used to hold one up](slow-primary-yielded-in-a-mass-restart.md).
