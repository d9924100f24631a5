# The formats of protocol version 5

## Problem

Four redesigns change what a block means: incarnations, secondary IDs, keepers with archive nodes, and later holds and queues. Each released version stays in the
code for ever, since old blocks must replay. Version 4 had avoided format changes to keep old clients working, and paid for it: the details root was stored as a posting's
member name, a lease as a rejected transfer, and the version as an optional tail of the participation section.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| One version or several | One per redesign would allow separate upgrades, but members would upgrade four times, and four sets of rules would stay. | One. Each feature is still a field of `types.Rules`, so its code could be tested while it was off. |
| Transfers | Keep formats 1 and 2 beside the new ones, or refuse them. | Refuse. `pay` needs the payments of earlier releases to be a closed set, and commit 469af79 sends no client version that a node could refuse. |
| Operations | Move them to the new format too, or keep format 3. | Keep. A version signal or a registration may be in flight at the switch, and an operation has no identity problem. A node never has to choose a format for its own operations. |
| Leaves | A new leaf for every item, or the kind in the existing first byte. | The existing byte: `0x80` plus the kind. Receipts of transfers and operations are unchanged, so saved verifiers still accept them. |
| Room for holds and queues | Define them now, or reserve numbers. | Kinds 5 to 10 and outcomes from 32 are reserved. Their state will be a section of its own, because the registry is copied on each edit and is part of every balance proof. |
| The state's layout | Keep manifest version 3, with optional tails. | Manifest version 5. Clients must upgrade for the transaction format anyway. |
| The genesis | Append the new fields. | They precede `predecessor`, which has no presence flag and must stay last. |

## A surprise: every seeded test changed its leaders

Raising the genesis version changed the genesis hash, which seeds the draws of leaders and disseminators. Three seeded tests failed at once without any change of rules. One needed its eight
consecutive Byzantine leaders, and one counted copies on a particular tree. Each further genesis field would have drawn all schedules again, and picking new seeds would
have weakened the tests unnoticed. The draws now use the hash of the genesis without version 5's fields (`Genesis.ComputeDrawSeed`). For earlier versions that is the genesis hash. It also keeps
random incarnations in a genesis from selecting a schedule.
