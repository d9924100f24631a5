# Outdated nodes and clients

## When a node refuses reads

A node that was 50 blocks behind answered balances, and the lab reported false contradictions.

| Rule | Fault |
| --- | --- |
| Refuse if any peer claims a later block | One faulty validator stops reads on every node. |
| Refuse if the last block is old | No balance is readable in a stall, although every answer would be right. |
| Refuse if a third of the stake is ahead | A node that is cut off, or has just been resumed, hears no claim. |

Chosen: the third rule, and the second unless more than a third of the stake answers and has no later block. Every quorum includes some of that stake.
The confirmation expires after two slots, so a paused process does not wake up with one.

## When a client is too old

The obvious rule refuses every client below the chain's version. It would stop all payment systems at each upgrade, and contradicts the rolling
upgrade test, whose client pays through a version change. Most versions change no proof, so `Rules.MinClientVersion` says which clients can verify.

A check of the status alone misses an upgrade between the check and the submission. A header alone lets signed bytes leave the client. Both are used.
Requiring the header would break every program that follows the released API documentation, so a request without it is served.
