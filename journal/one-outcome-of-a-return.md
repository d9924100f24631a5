# A return had several outcomes

**Found by** testers of version 5.

| Case | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `rejected-return-settles-later` | A delayed copy paid 40.00 after the answer `rejected`. | A rejected return without a name was tried again. | Its amount and reason identify it, and it has one outcome. A new attempt needs a name. |
| `settled-return-reported-rejected` | A lagging node gave the rejection of attempt 1, although attempt 2 had settled. | The same, and a lookup without a current block | Earlier releases still make such attempts. A settled one takes precedence, and `ConfirmRejection` looks for it at a current block. |
| `return-after-100-attempts-is-payment` | Attempt 101 arrived as a plain payment. | Only the reader had a limit. | The sender refuses it. |
| `return-confirmed-but-not-paid` | Two returns got `ACSC`, and one was paid. | Both had one `RtrId`, or `NOTPROVIDED`. | The second of a message gets `AM05`. `NOTPROVIDED` counts as absent. |

**Rejected.** Requiring `id` at a gateway breaks every hub that omits it. Refusing an unfunded return without signing it lets the delayed copy pay.
A higher limit for the reader lets a sender cause lookups that grow with its square.

The set-up of `settled-return-reported-rejected` needs a second attempt without a name. It now has to make that with the programs of 6412435f.

**Tests.** `TestRejectedReturnIsTriedAgainOnlyUnderANewName`, `TestReturnIsRefusedBeyondTheAttemptsThatAReaderConfirms`, `TestEachConfirmedReturnMovesMoney`, and the repeated returns in the tests of [negative answers](answers-at-a-current-block.md).

**Cost.** A script that repeats a rejected return until funds arrive must pass a new `--id`. The repeat of a rejected return without a name takes a slot.
