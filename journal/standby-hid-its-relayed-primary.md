# A standby hid its relayed primary

**Found by** an independent test of failover pairs. Of four equal validators one was down, and the primary of another lost its link to a third. Finality stopped for up to 15 slots at a time.
With the standby stopped, the same fault cost nothing.

**Cause.** A relayed instance counted only while no other instance of its key was connected. The third validator therefore sent its messages to the standby, and ignored the primary.
The standby could not take over, because the remaining validator answered `duplicate`.

**Fix.** A probe of a key whose preferred instance is a standby also starts a search for relays. If an unconnected instance answers that probe as `active`, it gets the key's consensus messages, and its own are accepted.
That holds only while the connected instance states the role `standby`. One that takes over announces its new role on the direct connection, and so displaces the relayed one at once.
The answer has the key's transport signature and the probe's nonce, so a relay cannot forge or replay it. The replies to the standby's queries are unchanged.

**Cost.** While a validator is connected only to a key's standby, it searches about once in two slots. On real processes with 1 s slots, the longest gap fell from 9.6 s to 3.5 s, and the blocks then came once per slot.

**Tests.** `TestStandbyDoesNotHideItsRelayedPrimary` fails without the fix. `TestRelayedPrimaryDoesNotDisplaceAConnectedInstanceThatVotes` covers the takeover, and has a mutant.

**A regression,** suspected by an independent test of this fix: the searches continued while relays reached the primary, and used up the budget of the search for a validator that was lost later. With three lost links,
four of six runs on real processes had a gap of 5.9 to 10.4 slots, against at most 5.8 in 14 runs before the fix. A node now searches only while no relayed primary answers, and the longest gap of eight runs was 6.0 slots.
`TestRelayedPrimaryThatAnswersNeedsNoFurtherSearch` counts 8 searches without that change, and 2 with it.
