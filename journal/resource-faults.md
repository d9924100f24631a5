# Finding resource faults with random runs

## Problem

The random adversary sent every message kind, yet 300 seeds of `TestRandomFaults` passed with two known resource faults put back. There were three causes:

- Its messages were independent. A fault needs the same messages, to the same role, in each view.
- Its floods were smaller than a window.
- Its checks were the promises. One lost defense costs a view, the next defense prevents the stall, and other faults excuse the delay.

## Options

| Option | Verdict |
| --- | --- |
| Larger floods in `TestRandomFaults` | Not built. It leaves the third cause, and raises the cost of every seed. |
| Scale windows and budgets with `TuningDivisor` | Only the message budget's burst, to a sixteenth. The other sizes depend on each other. |
| A separate mode with one fault and stricter checks | Chosen: `TestRandomResourceFaults`, at 0.23 s of CPU per seed. `TestRandomFaults` stays at 0.17 s. |

Each faulty validator draws three to five rules (kind, audience, count, delay, batch fields), and kinds to ignore or delay. The weights of the draws were
adjusted until each mutant below was found, so they favor known faults. Links and cores are unlimited in this mode.

| Mutant in `tables/resources.toml` | Failing seeds of 300 |
| --- | --- |
| None | 0 |
| The leader orders batches without reports | 20 |
| Refused batches are charged in full to their relay | 9 |
| A later view's seal blocks repairs | 29 |
| Announced batches block the repair of ordered ones | 27 |
| One queue for the reminders of all peers | 20 |
| Forged probe answers, without weights and caps | 5 |
| No timeout for a disseminator that appears paused | 2 |

The last mutant treats 128 KiB of unordered batches as paused. With the original 2 MiB, an earlier draw found it in 0 of 100 seeds. Choosing the leader
by deposits needs a search, and has only its script.

## Faults that the runs found in the product

The first version failed 29 of about 290 seeds. In each case below a correct leader lost its view.

| Cause | Fix |
| --- | --- |
| Announced batches without a source kept all 64 open inquiries, so ordered ones were never fetched. Without it, 5 of 300 seeds failed. | A limit per need (2af0602, found at the same time by other work) |
| The resolver forgot an origin whose tasks were cancelled, so unknown keys took a second share of the window after a view change. | An origin stays while it has awaited bytes, and one without any may always send. |
| A faulty peer's reminder from the previous view outranked correct ones, because the counts restart with each view. | A later view's reminder wins. |
| A blocked or silent first offerer left a reminded batch idle for a slot. | Blocked offerers are skipped, and each offer refreshes the fetch. |
| A distrusted sender's batch caused no reminder, and was overdue once the distrust ended. | It ages only while the sender is trusted. Restarting its age once per batch, and then once per block, both failed under a flapping sender. |

## Limits of the checks

One check was narrowed after seeds had failed, and `docs/protocol.md` states its limit.

- A view is checked only if its leader enters it three quarters of a slot before the seal, and is not suspended. A leader from which 600 batches of the
  parent were withheld starts late (seeds 7 and 230 of the first version), and one that takes over after the slot's end has no time for a reminder (283).

At d54c735, 4 of seeds 0 to 2,999 still fail, with 32,231 checked views. None has a gap of over 4 slots.

| Seeds | Observation |
| --- | --- |
| 2886, 2903 | The block is sealed, and a quorum approves too late. In a traced seed of this kind, faulty validators offered an ordered batch and did not serve it. `listSources` admits a third source after six repair delays, which is 1.3 s at a round trip of 80 ms. Admitting sources sooner needs a measurement on full links. |
| 850, 1801 | Validators report a leader that lacks one withheld batch. The cause is not traced. |

## A limit that was raised, and restored

a47df19 raised the limit on a transfer's wait beside two faulty disseminators from 4 to 6.5 slots, because each can keep a transfer for two blocks. A second review restored
it, and traced the two of 3,000 seeds that then failed. Only one had that cause.

| Seed | Cause | Fix |
| --- | --- | --- |
| 1778 | The second disseminator in the order was faulty too. | After a loss without an outage or congestion, a node that is a disseminator takes the bundle itself. |
| 1024 | After two faulty disseminators a correct one was blamed. Three of seven exceed a third, so all suspensions ended, and the node returned to the faulty two with 2-slot timeouts, twice. | Disseminators are forgiven only once a quorum has failed. |

With both, no seed of 3,000 exceeds 4 slots, and 4 fail the check of views (1801, 1860, 2886, 2903). The first fix helps only the 32 disseminators of a term, so in a
large network each faulty one in a row can still keep a transfer for two blocks. Counting one missed block for a retry was not built: it would add copies in an overload.

## Offerers that do not serve

| Rule in `listSources` | Lost views in seeds 0 to 2,999 | Segments sent in `TestValidatorsReceiveFewCopies` (limit 2,970) |
| --- | --- | --- |
| Every offerer uses one doubling interval | 4 | Passes |
| Not one that the resolver avoids, without congestion | 1 | 3,549: probes do not show queues within connections, so slow peers counted |
| Only if it has also served nothing for half a slot (6c5be7f) | 0, and 1 with the fixes above | Passes |

The counts are small, so the evidence is the direct test: behind two stalled offerers a fetch takes under two repair delays instead of over six.

Seed 1860 then lost a view because a faulty validator was the first to remind the leader of a withheld batch. The fetch waited behind that validator's false reminders of the previous view, which
no longer counted against it. They do now (420aaf9). Enabled only in the failing view, that fixes the same run. It changes all runs, and at 420aaf9 two other seeds of 3,000 fail:

- In 850 the leader requests a reminded batch, and never admits the response. The next two reminders probably move the fetch to another origin, which cancels it, and that origin's queue does not advance.
- In 1439 a validator that the quorum needs ignores a faulty disseminator, so it has to fetch about 600 of its small batches. The window admits about 280 a second at a round trip of 80 ms, which takes too long.
  A request for several keys, or a limit on a sender's count of batches, would fix that. Neither was built.

Each costs one view.

## Two scripts that passed by their seed

Merging the timers of a slot changed every run, and two scripts then failed. Both also failed before it in other seeds. Their limits are unchanged.

`TestLargePrivateBatchesCostNoViewOnSlowLinks` failed in 19 of 40 seeds at bd64f84. The first guess was that a sender can always fill the leader's link, and that the
test had to allow lost views. That was wrong: the leader was serving the previous view's announced batches to everyone.

| Change, cumulative | Failing seeds |
| --- | --- |
| Before | 19 of 48 |
| Repeated transactions earn no allowance | 18 of 48 |
| No announced batch is fetched from the current leader | 9 of 48 |
| Nor from the next one | 4 of 96 |
| Reminders cover at most two allowances per sender (eb81347) | 0 of 96 |

Not replacing a slow leader while its segments arrive also gave 0 of 96, instead of the last row. It was not kept, because it changes rule 7 for slow sites.

`TestLeaderThatOrdersNothingLosesItsSlot` failed in 12 of 200 seeds. In the traced one the faulty leader was also the disseminator, and the replacement batch was a
millisecond too young at the seal. An acknowledged bundle now expires at its timeout, about 70 ms earlier, and 200 seeds pass.
