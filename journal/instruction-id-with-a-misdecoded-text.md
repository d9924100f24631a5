# A message that commit 469af79 had paid under its `InstrId` was paid again

**Found by** an independent test of payment files. The file was UTF-8, declared ISO-8859-1, and had an umlaut in its text.

**Cause.** That release wrote `MÃ¤rz` in the memo, and another memo under an `InstrId` counted as another payment.

**Fix.** That comparison ignores the characters that are not ASCII.

**Cost.** Two such texts under one `InstrId` and amount are refused until the reference changes.

**Test.** `TestMessageThatCommit469af79DecodedAsLatin1IsNotPaidAgain`.
