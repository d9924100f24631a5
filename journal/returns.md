# Returning a payment

## Problem

A payee must be able to return a payment in parts, from any machine, and never more than its amount in total. A repeated command must move nothing,
and both statements must cite the original.

## The total

| Option | Verdict |
| --- | --- |
| A ledger operation | Not built. Execution would need every past transfer, which pruned validators lack. |
| A transfer with the ID `return:MEMBER:ID` | Not built. It can have 104 bytes, and an ID has at most 64. |
| A transfer whose ID is a hash of the original's member and ID | Not enough: one rejection for insufficient funds consumes the ID for ever. |
| An ID per partial return, derived from its name | Not built. Two signers with different names would both see the whole remainder, and both settle. |
| One sequence of IDs per payment, which advances only past a verified receipt | Chosen. Concurrent signers sign the same ID. The loser gets a conflict, sums again, and takes the next. |

The sequence is the one that full returns already used for attempts after a rejection. So a full return of an earlier release is counted, and an earlier release that meets
a partial return gets `id_conflict`. A node that hides a receipt only makes the signer take a used ID.
The cost is one return per payment and block: of 30 concurrent commands that each returned 4 of a payment of 100, 25 settled and 5 were refused, in 52 s with 2 s slots. Returns of different payments are independent.

## Naming a partial return

After a crash, `return --amount 30` must find out whether one of the settled returns is its own.

| Option | Verdict |
| --- | --- |
| The user passes the sequence number | Not built. Two machines would have to coordinate, and a rejection shifts the numbers. |
| A state file | Not built. It does not help a second machine, and the commands keep none. |
| The name as a secondary ID | Designed first. The ledger would enforce it, but a return's receipt does not show its secondary IDs, and no proof says that an ID is unused. A node could then make the command report `exceeds_payment` for its own settled return. It also needs protocol version 5. |
| The name in the memo | Chosen. The receipts that give the sum also give the names, so every refusal is proven. The payer sees the name too. The longest memo leaves 24 characters, so a longer name is hashed. |

Without a name, the amount is the name. The opposite default, a new return on each run, would pay twice on a retry. Requiring a name would burden the common single refund.

At first a rejected return was tried again under its name. But a hub that was told of the rejection could then see a delayed duplicate of its message settle. So a name now has one outcome.

## Forks

Partial amounts broke two rules of the successor's export, which a review of every caller of `ParseReturn` found.

- Returns on different branches counted as one payment only if their amounts were equal. With 300 on one branch and 400 on the other, a payment of 500 got both. Now the amount is ignored, so all restored returns come from one branch.
- If a new full return took the first ID on the successor, `genesis repay` still sent the old second return. Now each depends on the one before it.

The citation is the memo, so it is the sender's claim. A camt.053 statement marks an entry as a return only after it has summed the earlier attempts, of which it reads at most 100.
