# An inbox checked its count only on the last page

**Found by** reading the gateway's limits, and in `gateway/removed-key-serves-other-member`. A hub with a backlog could pass an omitted event, and learned of it pages later.

**Cause.** A state root proves the count of a member's events only for a recent block.

**Fix.** Before it delivers a page that is not the last, the gateway reads on to a recent block, or to a cursor that it has proven. The scan outlasts its request.
It remembers each page's end and the next 16,384 cursors, so a backlog is scanned once, and not once per page. It keeps its first pages for 5 s, so a hub that is a block behind causes no second read.

**Cost.** A long backlog is read two or three times, and its first page waits for the first pass. A cursor without a count is still unproven until the last page.

**Tests.** `TestInboxFailsIfANodeChangesIt`, `TestBacklogIsCountedOnce`.
