# The record check tested no upgrade from 6412435f

**Found by** a run with `-previous-release`, which exited with 1.

**Cause.** The check took protocol version 5 as the sign that the upgrade had ended. A network of 6412435f has that from its first block, so all nodes were upgraded within 6 s, before any fault.
It also reported two documented differences: the old `settled_count`, and version 5's refusal of a third secondary ID.

**Fix.** The nodes now upgrade over half of the run, and version 6 marks the end. Old nodes prune, and have archives and digest stores. Every fault applies among both releases, except a copy of new data to an old node.
The excuses for version 4 are gone: stale reads, missing reserved amounts, lost votes and `earlier_release`. A run that never reaches version 6 fails.

**What it found.**

- [Archive nodes of two releases disagreed on a summary](summaries-of-two-releases.md).
- After a power cut, a pair with one upgraded host did not count for the mass restart that needed it. That is by design, but the old nodes showed no wait, so the driver confirmed none and finality stopped for good.
  The upgraded nodes name the wait, and the old ones still show their confirmation codes. The driver now reads both, and the changelog says so.

Runs of 8 and 10 minutes then had no wrong answer, with 21 and 33 faults among both releases. They missed the deadline of finality twice and once, on cores with over ten runnable threads each.
Both misses of the first run followed the stop of a pair's active host, but 37 failovers in another run had no gap above 1.1 s.

An upgraded `pay` and upgraded gateways pay while the network has version 5. `TestVersion5NetworkUpgradesUnderLoad` keeps that for `pay`.
