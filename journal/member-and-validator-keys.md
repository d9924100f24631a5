# Member and validator keys

| Problem | Rejected | Chosen |
| --- | --- | --- |
| `set_keys` wrote the whole list, so an addition restored a key that had just been revoked. | Compare-and-swap on a revision: it needs the current state, so no offline signing, and an urgent revocation can lose the race. | `change_keys` names differences, down to single limits. Adding an existing key and limiting a missing one are rejections. |
| m-of-n keys | Holders in the state: new layouts for genesis, admission, proposals and export. FROST: interactive rounds. One transaction per holder: not offline. | The key is the hash of its policy, mapped to a curve point, and the transaction reveals the policy. Nothing else knows of it. |
| Approvals take hours, but IDs are remembered for 5.5 minutes. | A long expiry: mempools and ingress would hold the transaction for days. A sequence number: not offline. | Approvals have their own deadline inside an ordinary short-lived transaction. The state keeps each member's 128 used approvals with the latest deadlines. |
| A daily limit | A calendar day: a thief gets twice the limit around midnight. A token bucket: twice the limit in 24 hours too. | 25 hourly sums, which cover any 24 hours. |
| A new vote key | Several keys per index: every vote, bitmap and evidence record would need a key generation. | A new index, to which the deposit moves when its node activates. |
| Evidence against two keys of one deposit in one block | The second record convicts nobody new, so the block is invalid. Leaders select by key, so every leader would build it. | A record is valid if it names a new key that had a deposit in the parent state. |

Naming the key in the outcome leaf has a consequence for repeats: a client that signs an old transfer with a rotated key computes another
leaf. The node therefore returns the first key when it differs.
