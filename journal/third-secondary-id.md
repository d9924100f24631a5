# Exports that were paid twice, and a third secondary ID

**Found by** independent testers, in `reports/new-uetr-and-account-form-pay-twice`, `reports/instruction-id-export-pays-twice` and `payments/csv-then-pacs008-paid-twice`. 5a69bec9 had refused all three.

**Cause.** Both digests covered the spelling of the creditor's account. The content digest preferred an `InstrId`, which can be a position, to the remittance text. A pacs.008 shared no ID with its row.

## Options

| Option | Verdict |
| --- | --- |
| Replace a digest by one without the account | Tried earlier. Distinct payments with equal references and amounts collided, a rerouted export with another date was paid again, and gateways of 6412435f no longer saw new payments. |
| A third digest of `EndToEndId`, payee and amount, which a row has too | A row has no day, so next month's rent collides, as do two customers of one bank. Each row would need a second item. |
| A pacs.008 uses its `EndToEndId` as a secondary ID while that is free | Two concurrent messages of different customers would reject each other for good. |
| Keep both digests, and add one with the parties' names in place of their accounts | Chosen. Names survive a change of an account's form, and still tell two customers apart. |

## Fix

Protocol version 6 allows three secondary IDs. On version 5, `pay` and the gateway omit the third, and protect as 6412435f does. A payment without a `TxId` has a free position, so it gains at once.
One with an `InstrId` and no `EndToEndId` also gets the content digest of its text. Within one message only the first payment uses a new digest, so no file that 6412435f paid in full now needs a confirmation for its own payments.

A row and its pacs.008 cannot share an ID, nor can two dates of one `InstrId`, without refusing every standing order. For those, `pay` and `tx submit` look up exact **related IDs**, and compare the receipt:
the `EndToEndId`, or the content digests of the four previous days. That reads no statement, and takes the same request as the secondary IDs. A match is a refusal that `--confirm-new` lifts, and never a confirmation.
A gateway has no such remedy, so it uses only the name digest with a `TxId`.

## Still open

- A row after its pacs.008 is paid again, as is a pacs.008 through a gateway after its row. The first needs a fourth digest and a second lookup for each row.
- A payment that 6412435f has made has no new digest, so an export that only those recognize is paid again.
- An export with a new `UETR`, a new `TxId` and another date equals a daily standing order, and is paid.

## Tests

`TestNewExportWithAnotherFormOfAnAccountPaysNothingAgain` and `TestRowIsNotPaidAgainFromItsPacs008` are back. `TestNoCommandPaysARepeatOrAFileWithAConflict` runs each kind of repeat through each pair of commands.
`TestThirdSecondaryIDNeedsVersion6` and `TestPaymentsOfVersion5AreNotPaidAgainInVersion6` cover the upgrade. On a real node that was upgraded from 6412435f, neither release's `pay`, nor the old gateway, paid the other's payments again.
The old statement and inbox read the payments with three secondary IDs.

## Cost

A payment with a `TxId` has one more item, also from a gateway. In three alternating runs on crowded cores, a pacs.008 of 50,000 payments took 4.2 to 6.7 s, against 4.2 to 6.3 s,
and 4.8 to 5.8 s of CPU time, against 4.5. One payment still takes one slot.
