# Messages acted on other payments than they quoted

**Found by** independent testers, in `gateway/acceptance-settles-other-hold`, `status-request-confirms-rejected-message`, `inbox-references-refused` and `reports/return-ignores-directory`.
A pacs.002 settled another hold, a pacs.028 confirmed an unpaid message, and a camt.056 recalled another customer's payment. Right messages were refused.

**Cause.** The gateway derived a ledger ID from the references, and acted on whatever had that ID. Only with the inbox's `MsgId` did it compare references, and then with the untruncated ones. It took any `MmbId` for a member's name.

**Fix.** Finding and deciding are separate. `findQuotedPayment` proposes candidates: by the inbox's cursor, by the derived ID, by the IDs of JSON and of earlier releases, and by a search. `checkQuotation` alone decides.

| Question | Choice |
| --- | --- |
| What does a disagreement get? | `PDNG`. `RJCT` would be wrong for a payment that was resent under another `MsgId`, or is in flight. |
| A return that 6412435f has paid despite a wrong quote | Its repeat keeps its outcome. |
| A payment that the ledger rejected at once has no event, and so no `MsgId` | The first draft trusted the ID, which answered `RJCT` for a settled payment with the same `EndToEndId`. The gateway now reads the details from the block, if only they can decide. |
| Names | They are compared only without an account, because hubs transliterate them. |
| The cache of delivered payments | It keeps the encrypted details, up to 2 KiB. Decoded parties would cost the inbox time for each event. |

**Cost.** An answer by the inbox's `MsgId` decrypts the details once more. One by references needs a lookup and an event. A payment is not affected.

**Left.** A payee that quotes only references, without an amount, cannot be protected from a payer that gives two holds the same ones. Detecting that would take a search for each acceptance.

**Tests.** `TestMessageActsOnlyIfEverythingThatItQuotesAgrees`, `TestReusedReferenceConfirmsOnlyItsOwnMessage`, `TestPayeeAnswersWithTheReferencesOfItsInbox`.

## CPU time of all gateway fixes

Three alternating runs of `gatewaybench` at 1,000 messages per second, on a crowded machine, in µs. The differences are within the spread.

| Work | 6412435f | With the fixes |
| --- | --- | --- |
| A pacs.008 | 364, 506, 368 | 430, 459, 422 |
| An event of the inbox | 167, 184, 140 | 158, 164, 161 |
| An instant pacs.008 | 435, 466, 433 | 435, 429, 459 |
| A hold's event and its acceptance | 354, 372, 359 | 369, 359, 412 |

A payment's median was 1.2 to 1.3 s with 2 s slots in both.
