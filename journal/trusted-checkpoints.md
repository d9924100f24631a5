# Checkpoints that nodes and clients keep

## Problem

A node with an erased disk trusted the genesis validators again. If they had been paid out, they could run a second chain, get the
node's votes on it, and have it slashed. If they were gone, the node had nobody to dial. Clients started from genesis in every command.

## Options

Nothing here was measured. The choices follow from counterexamples.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What does a node behind its checkpoint accept? | Only messages from the checkpoint's peers: one current peer can relay the withdrawn keys' chain. Any chain, checked on reaching the checkpoint: the false blocks are final on the disk by then. | Only blocks with a history path to the checkpoint |
| When is it behind? | Below the checkpoint's height: if only this node saw that block become final and the others need its vote, nobody can proceed. | Below the checkpoint's era. The checkpoint is a block inside that era whose voters had finalized its parent. |
| When is it written? | Periodically: 200 KB and an fsync, with no new information. | When the set or the peer list changes |
| What if the file is damaged? | Start without it, which silently restores the old risk. | Stop, and name the two remedies. |
| Does `marrow verify` use the saved checkpoint? | As its only root: every saved receipt would fail after the next stake change. | To refuse what contradicts it, and to print a note for what it cannot confirm |

## The same fault elsewhere

Backfill accepted era proofs, and ingress accepted peers' receipts, on the signatures of old sets alone. Both now need a history
path. The client also reported `id_conflict` on a node's word, after which a user would pay again under a new ID. It now verifies the other receipt.

A later block proves only that a transaction can no longer be included, and outcome trees are not sorted by ID, so absence has no short
proof. The first version (commit b0eb050) asked two more nodes, which does not help a client with one. The client now scans the whole blocks
of the validity window, about 150 at the default slot, and shares the scan between calls.

Evidence of the first release can aggregate a key whose proof of possession no node has kept. Such a record and a forgery by withdrawn keys have
the same form, so either both verify from genesis or neither does. A wrong conviction is worse, so they need a checkpoint.

## Refusals, expiry after a halt, and fork reports

- A node that refuses a signed transfer can keep it. Waiting for a proven expiry would cost every typing error 2.5 minutes, and a second node's refusal proves
  nothing. Commands therefore check the key and the accounts before they send, and report a later refusal as unknown.
- 2,000 calls that expired together made 16,075 reads, because they shared the blocks but not the search for the window. Now any number makes 83. With
  75 blocks of 8,000 transfers, 10,000 calls take 0.8 s on 2 cores, without a network.
- Fork reports follow the rule of evidence for keys of version 1. Nodes are exempt, because their reports' sets come from their own ledger.
- An export accepted a report if a branch extended its home's chain. That does not bind the set: withdrawn keys could invent one, with valid proofs of
  possession, and take any later validator's deposit. The export now compares the sets' hashes.
