# Merged groups shared one member's errors and delays

**Found by** testers of version 5: from reading, and in one run in which a member's old IDs raised another's p99 to 10.7 s. That run has no script, and was not repeated.

**Cause.** A node that lacks old IDs merges submissions into one lookup at its peers. Any error failed all of them. Each old ID also needs a receipt, so the group took a round trip
for every 256, and later groups queued behind it at the peers.

**Fix.** A failed group is admitted again in halves by member, up to four times. A member with 32 old IDs in one group is admitted by itself for a minute, one group at a time.

**Cost.** While the peers are unreachable, a group of many members causes up to 31 lookups. The first groups with old IDs still delay the others. Among over 16 members, a sixteenth of them still share an error.

**Tests.** `TestErrorOfOneMemberFailsNoOtherInAMergedGroup`, `TestOldIDsOfOneMemberDelayAnotherByOneLookup`.
