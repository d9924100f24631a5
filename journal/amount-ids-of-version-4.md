# A reformatted ID of 5a69bec9 was paid again

**Found by** an independent tester. 5a69bec9 paid the rows `CHF0100` and `FT-001`. After the upgrade, `pay` paid them again as `CHF 100` and `1 Ft`, which 6412435f had refused.

**Cause.** [These IDs are accepted](ordinary-invoice-numbers.md) because of their canonical secondary ID, which no payment of version 4 has. The check for earlier releases listed only the forms of integers.

**Fix.** It also looks up the letters in upper case and as the row has them, before the number with up to 8 digits, or after it. A form with another case or more zeros is missed.

**Cost.** Up to 52 lookups for such a row, against about 30 for an integer, and only on a network that had version 4.

**Test.** `TestReformattedAmountIDOfAnEarlierReleaseIsNotPaidAgain`.
