# Next month's rent got `ACSC`, and was not paid

**Found by** an independent tester. An undated pacs.008 with the `TxId` `1` and the `EndToEndId` `RENT` came again a month later, under a new header. `pay`, `tx submit` and a gateway confirmed it with the first month's receipt. 6412435f had refused it.

**Cause.** The [rule for resends](resent-messages.md) took any `TxId` or requested date as proof that two messages have one payment. A `TxId` is unique only for a period, and a date can be a constant such as 1999-01-01.

**Fix.** Only a `UETR`, or a date that is at most 27 days older than the message, lifts the limit of 12 hours.

**Cost.** A true resend of such a payment with a `CreDtTm` over 12 hours later gets `PDNG`, and must be looked up.

**Test.** `TestNextRecurrenceWithEqualReferencesIsNotConfirmed`.
