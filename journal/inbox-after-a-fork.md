# An inbox withheld the events before a fork

**Found by** an independent tester, in `gateway/fork-hides-undisputed-events`. After a halt, each request got 409 `disputed`, and a restarted gateway exited.

**Cause.** A page of events, and the proof of the members' keys, rest on the node's latest block, which is disputed.

**Fix.** After `disputed`, the gateway reads with a client that accepts such answers, and delivers the events below the node's `disputed_height`. It identifies its member with that client too.
A halted node need not have a proof of the count, so these pages are not proven complete.

**Test.** `TestInboxDeliversTheEventsBeforeAFork`.
