# A gateway without state

## Problem

A hub that is not written in Go had to encode and sign transactions, encrypt details and verify Merkle proofs. The gateway does that for it.
It must lose and repeat nothing when it is killed, run twice per member, and carry 5,000 single pacs.008 per second on two cores while it adds at most 50 ms to p99.
[The speed](gateway-speed.md) has its own entry.

## No state

| Option | Result |
| --- | --- |
| A log of accepted requests, replayed after a crash | It costs an fsync per batch, a backup, and agreement between two gateways. Not built. |
| Nothing: an answer means an outcome on the ledger | **Chosen.** A request without an answer is the hub's to repeat, which it must be able to do anyway, since an answer can be lost. |

That works if each ID is a function of the request.

| Thing | Its identity |
| --- | --- |
| A payment | The hub's ID, or the references of its message |
| An acceptance, a rejection, a cancellation | Derived from the payment |
| A return | The nth derived ID, with the `RtrId` in its memo |
| A recall, a refusal | The nth derived ID. A request is a repeat if an earlier one has its reason code. The item has no room for the `CxlId`. |
| The position in the inbox | The ledger's cursor with the count of events, which the hub keeps |
| The payment that a pacs.002 answers | The `MsgId` of the inbox's pacs.008 is the cursor of its event. A cache only saves reading that event again. |

## A rejection needs a receipt

A gateway cannot know what another is sending, and no proof shows that an ID is unused. So it never decides a payment's fate alone.

- **A late instant payment.** The first plan was to look the ID up, and to reject it by the clock if it is unknown. But a copy that was in time can be in a block that is not final yet.
  Now the gateway sends the late payment too, as a hold with a past deadline. The ledger answers with the copy's outcome, or with `timed_out`. Lateness needs no code of its own, except for its reason code.
- **A payment that it cannot route.** `pay` answers `PDNG`, because a run with another directory may have paid it. A bank cannot leave a customer's payment pending for ever.
  So the gateway sends a *void* payment: the same ID, amount and memo, as a hold to its own account with the deadline 1. That takes a block instead of a millisecond, and makes `RJCT` final.
- **A pacs.028 for an unknown ID** stays `PDNG`. A void payment would make it final too, but a question must not destroy a payment that is on its way.

## Sharing transactions

Single payments share a transaction, so they share its signature, which is what a hardware module needs. A node refuses a whole transaction for one unknown account,
so the gateway checks accounts against a proven registry, which it renews each slot. It keeps one content key per payee for that slot: a new one costs two X25519 operations.

`pay` looks up each ID before it signs. The gateway sends first, and looks up only what the node contests, and an open outcome from a block older than the request, which may have ended since.
After any error it falls back to the order of `pay`, so a repeat gets its outcome even while the key is unavailable.

## Finding a payment by its TxId

Only the ID and the UETR are on the ledger in plaintext. A further secondary ID would refuse a `TxId` that is reused after a year, and an index in memory would differ between two gateways.
So the gateway reads the member's events backward and decrypts them: 10,000 took 0.7 s on crowded cores. A pacs.028 has all references, and needs no search.

## The HTTP server

The node's server had limits for connections, headers, bodies, stalled clients and memory, each found by an attack. It became `api.Front`, which both use.
A client certificate is optional in the handshake and required on each protected path, because a probe has none.

## What a test by someone else found

| Find | Fix |
| --- | --- |
| A JSON payment with a reused ID, the same amount and another customer in its details got the first one's receipt. Between two banks, the accounts are always the same. | The memo ends with a hash of the ID and the details, as that of a message does. A secondary ID would not do: it is no part of the item. |
| The first such hash was unkeyed, so any member could test a million names per second against it. | An HMAC, whose key is a signature that is never published. After a change of the signing key, a conflict is checked against the decrypted details. |
| An acceptance through a second gateway, whose node lagged by a block, got 404: five times in seven minutes of faults. | An action repeats its lookup until it succeeds, or a block later than the request lacks the payment. |
| For 27 days after an upgrade, messages without an `EndToEndId` were refused as possible payments of an earlier release, with no remedy. | `--confirm-new-messages` |
| 2,000 recalls from any member delayed an inbox by 6.7 s, one lookup each, so third parties' instant payments timed out. | A page's events are converted concurrently, and share lookups. |

The first inbox also dropped a recall whose payment was unknown. That let a node hide an event by one false lookup. Now only a receipt of a payment between other members drops it.

## Faults

`TestKilledGatewaysAndNodesLoseAndRepeatNothing` has 48 senders, two gateways for the payer and two for the payee, and four validators. It kills each gateway four times and each node once.
In one run, 1,509 payments took 585 repeated requests. Each payment was in the payee's inbox exactly once, each hold's end in both inboxes, and both balances were exact.

## Limits

- A node that omits events blocks the inbox of the gateways that prefer it. The client does not fail over for a wrong count, which a wrong cursor also causes.
- A reason's text is not passed on, only its code.
