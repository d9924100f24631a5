# A key that reads details and cannot spend

[Details](payment-details.md) were encrypted to owner keys. So a service that reads incoming payments needed the key that can do everything.
And a token cannot convert an Ed25519 key to X25519, so a member with its owner key in one could read nothing. The options were compared by reasoning.

## The kind of key

- **Another Ed25519 key** needs no new code for readers, but no token could decrypt with it, and its file would pass as a signing key.
- **An X25519 key with its own type in the state** would split every list of readers in two.
- **An X25519 key, registered as its Edwards point with the sign bit 0 (chosen).** Payers convert it back like any reader, so the details' layout, the
  readers file and the check of offline transactions did not change. A point and its negation have one X25519 form, so the ledger compares keys without that bit.

## Beside the owner, or instead of it

Replacing the owner as a reader would keep details at their size. But the loss of an online key would then lose data, and every script with `--key owner.key` would break at the
registration. The owner stays, at 88 bytes per transfer for each party with a key.

A replacement has no handover. It would give the next thief all earlier payments, and a token exports nothing. Readers take several keys instead.

## Proof

The keys end the registry section, which payers already prove from the state root, and `IsOutdated` already compared lists of readers. So the proof needed no code.
The section has no bytes for them while no member has one, and a genesis without them keeps its hash.

## What went wrong

- The ledger refuses to make the decryption key a signing key. That check was first in the planning of a key change, which proposals share. A thief with the owner key could
  then defeat `replace-owner-key`, and any overruling, by registering the proposed key as its decryption key. A test for that case failed, and the check moved to the operation.
- A key was expected to fix the threshold keys that look like single ones. But a registration is a signature of the owner, which publishes the holders anyway, so it helps no sooner.
  Only a key that exists before the first payment does. So `genesis entry` and `member admit` take one.
- That showed a further loss: a successor's genesis dropped the published holders, so such a key lost details again after a fork. It now has `owner_holders`.

One case remains: a member that already has such a key, and has neither signed nor got a decryption key. A payer cannot tell it from a single key that is kept offline.
Refusing every owner key that has not signed would stop payments to most members. The payer can still read those details.

A proposal that replaces the owner key keeps the decryption key, as it keeps payment keys. Removing it would stop a thief's reading sooner, but would also blind
the service of a member that has only lost its key.
