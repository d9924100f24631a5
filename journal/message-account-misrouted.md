# A message paid the bank's account instead of the customer's

**Found by** an independent test of payment files.

**How it showed.** `member1/4` with a scheme, a branch or in upper case paid `member1/0`. So did a listed proxy beside the account number `NOTPROVIDED`.

**Cause.** The ledger account was parsed with its qualifiers, and the placeholder counted as a number. Both then fell through to the bank's row.

**Fix.** The number is parsed alone; in upper case only if it names the bank's own member, because domestic numbers have slashes too. A proxy replaces the placeholder.

**Cost.** None.

**Test.** `TestIdentifiersResolveWithinTheirTypeAndScope`.
