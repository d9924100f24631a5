# A small member waited for a turn of each busy one

**Found by** a rerun of `limits/busy-members-shut-out-small-member` on crowded cores: 7 of 260 transfers were refused, because the admission queue was "full".

**Cause.** The queue took one submission of each member in turn. 32 requests of 2,048 holds took over a second, after which a queued submission is refused.

**Fix.** Members with at most 64 queued items come first, in up to half of each group.

**Test.** `TestSmallMemberDoesNotWaitForEachBusyMember`.
