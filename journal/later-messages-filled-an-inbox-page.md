# An inbox delivered one event per page

**Found by** a tester of [the limit on a page's messages](inbox-page-memory.md), before its release.

**Symptom.** An inbox had 200 recalls and then 8 payments with large details, and its node was 20 ms away. Each page took 2.7 s and had one recall. With small details, one page had all 208 events.

**Cause.** The recalls waited for their lookups while the later payments used up the page's 8 MiB. Only the first event was exempt, and the next page repeated all lookups.

**Fix.** The lookups still run concurrently. The messages are written afterwards, in order, until the page is full. The 208 events now take two pages and 3.2 s.

**Test.** `TestLaterMessagesDoNotDisplaceEventsThatNeedALookup`.

**Cost.** A full page has also decrypted the details of the events that it leaves to the next one.
