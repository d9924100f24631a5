# An empty amount returned a whole payment

**Found by** an independent tester, in `gateway/empty-amount-returns-everything`. `"amount": ""` returned everything, `"hold": ""` settled at once, and `"from": ""` debited account 0.

**Cause.** An empty or `null` field decoded like an absent one, which selects a default.

**Fix.** `decodeJSON`, which every route uses, refuses both. `memo` and `details` are exempt: their empty value selects nothing, and hubs have payments with it that they may repeat.

**Test.** `TestEmptyValueIsRefusedOnEveryRoute`.
