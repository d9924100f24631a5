# The limit on registrations

## Problem

A key had 32 tokens for registrations, and regained one per 1,800 blocks. The [record check](record-check-of-version-5.md) used them up with reboots, and its standby then could not take over for up to an hour.
A container that restarts without the host's `/dev/shm` does the same in minutes. The backoff of two hosts that replace each other was worse: up to 4,096 blocks, also after the other host had died.

A registration costs almost nothing. The era that it ends does: a proof on every node, a rewritten checkpoint, and a new draw of leaders, which is public. So the limit belongs on eras, not on keys.

## Options

| Option | Wait of a key without tokens | Cost |
| --- | --- | --- |
| Tokens only | Up to 1,800 blocks | 450 small validators together can already end an era every 4 blocks. |
| A faster refill for each key | Up to the interval | With 16 blocks, any 16 keys end an era in every block. |
| No token in a block that ends its era anyway | Up to 1,800 blocks in a quiet network | |
| No token at heights that are multiples of N | N/2 on average | No state, but every such takeover waits. |
| No token once the key has been absent | 16 blocks, always | A Byzantine key can be absent too. |
| Leaders that do not depend on such eras | None | It changes the schedule, and leaves the number of eras unbounded. Not built. |
| **Keys without a token share one block in N** | None, unless such a block is recent; at most N | One integer in the registry. |

With the last rule, one Byzantine validator can end an era after any N or more blocks, and knows all draws. A simulation of the best stopping rule, with 3,000 eras per cell, gave its share of the views:

| Its stake | N = 4 | N = 8 | N = 16 | N = 56 |
| --- | --- | --- | --- | --- |
| 1% | 4.5% | 3.5% | 2.7% | 2.0% |
| 10% | 20% | 17% | 15% | 13% |
| 33% | 48% | 45% | 41% | 37% |

N = 4 would keep the 10 s of a takeover in every case, and give a Byzantine third almost half of the views. N = 16 was chosen: it delays only a key that has used up its tokens, and only if another such registration is under 16 blocks old.
The backoff between two hosts now ends at 64 blocks, since they can no longer use up anything that a takeover needs.

## A trap

The limit was part of a transaction's authorization, which a process and a leader evaluate at the parent's height. Both would have learned one or two blocks late that the shared block was free, and a Byzantine
disseminator could have taken every one first. So only execution applies the limit. A process keeps its request standing, and each leader tries it.
`TestStandbyTakesOverFromAKeyWithoutTokens` checks the exact height.
