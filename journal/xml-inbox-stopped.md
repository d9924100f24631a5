# A recall stopped an inbox in XML

**Found by** an independent tester, in `gateway/xml-inbox-stopped-by-recall`. A member recalled its own rejected payment of 20 digits, and the payee's inbox answered 422 at that cursor for good.

**Cause.** An event that ISO 20022 could not express was the request's error.

**Fix.** A recall omits an original amount that the schema does not allow. With over five decimals in the genesis, a real payment can have the same effect. Such an event is now an admi.004 with its cursor, so the hub learns of it and advances.

**Test.** `TestNoEventStopsAnInboxInXML`.
