# A payment key missed new exports, and refused distinct payments

**Found by** independent tests of payments, and two documented limits.

**How it showed.** A payment key and `tx submit` paid an export again that changed a reference, the date and an account's form together. Any key did so if the first had only an `InstrId`, or if the second kept only its `TxId`.
Digests of 16 and 32 bits refused correct files.

**Cause.** The nonce had room for 11 bytes, so each digest mixed references, accounts and dates. Every way in which one of them can change needed its own rule, for each kind of key.

**Fix.** The fingerprint is [a stanza](../docs/formats-details.md#details), which readers of commit 3c61a0d skip. Each reference has 64 bits, and the date is plain. One table of rules serves all keys: two exports are one payment
if their references match a rule, unless a field is known to differ. A key that cannot compare a group takes it for equal, so it refuses whatever the owner key refuses. The lists of account forms,
the rules for replaced references and the count in the nonce are gone, and a transfer of commit 3c61a0d is recognized always, not 255 times in 256.

**On the way.** One digest per field would make all keys exact, but every member could then guess an IBAN or a name alone. Making payment keys readers would give a stolen one the customers' details.
An independent test found that the rewrite had lost two rules for payments that commit 3c61a0d has settled under a `TxId`. `TestPaymentKeyFindsAnExportThatCommit3c61a0dHasPaidUnderItsTxID` holds them.

**Still open.** If the second payment of a day, `EndToEndId` and accounts lacks a name or text of the first, no joint digest can be compared, and a payment key refuses it.

What commit 3c61a0d has paid under a `UETR` cannot be fixed for a payment key. Its public bytes do not depend on the value of its `TxId`. So next week's order and a new export with a later date look the same, and `pay` refuses both.
An export with a new `UETR` and text looks like any other payment of that amount, and `pay` sends both. The digests of those transfers keep their 32 bits.

A date over 27 days later [cannot be fixed either](row-repeated-as-pacs008.md): a monthly order whose sender counts its `TxId` from 1 has the same bytes.

**Cost.** 88 bytes per payment of a message. Members can confirm a guess of one reference. `tx submit` of commit 3c61a0d takes the stanza for a reader, and refuses the file.

**Tests.** `TestEveryKeyRefusesANewExportWithCombinedChanges`, `TestNewExportThatSharesNoIDWithTheFirstPaysNothingAgain`, `TestPaymentKeyPaysEqualAmountsWithOneEndToEndID`, `TestSearchComparesMoreThan32Bits`.
