# A gateway paid a message with a local time twice

**Found by** an independent tester, in `gateway/local-creation-time-paid-twice`. A message that 5a69bec9 had paid was paid again by a gateway with `--confirm-new-messages`.

**Cause.** Times without an offset were read in the machine's zone, and not in `--time-zone`. A `CreDtTm` in Berlin time thus seemed to follow the upgrade, which removed every check. Today's payments also counted as future ones after midnight.

**Fix.** `Payment.ParseDates` takes the configured zone. The zone can still be wrong, so a time without an offset removes the lookups only if it follows the upgrade in every zone.
Keeping the whole check for that time would refuse each payment without an `EndToEndId` for up to 26 hours, so only the lookups remain.

**Test.** `TestTimesWithoutAnOffsetAreInTheConfiguredZone`.
