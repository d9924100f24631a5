# Small validators dialed the full mesh while the hubs recovered

**Found by** `scenarios/640/power-cut.toml`, in a run with a gap of 16.2 slots after the reboot of all validators.

**Cause.** A validator that is no hub dials all others four slots after the last answer of a hub, if its query still lacks current state. Since the [head count](recovery-head-count.md) was
removed, the hubs need two replies from every validator before they have current state, which on a crowded host can take longer than that. The other 476 validators then began 113,000 handshakes
among themselves, more than the 91,000 that recovery needs. Their median peer count rose from 168 to 636 during the gap.

**Fix.** If the hubs' answers are a quorum and the own host has lagged within four slots, the query waits for 20 slots, like other deferred dials. Hubs still dial everyone at once. No rule of
recovery changed.

**Rejected.** The longer wait on every host: a faulty hub that answers and then withholds its timeouts could delay finality by that much.

**Cost.** On a host that lacks CPU time, such a hub can do so. While recovery waits for a missing validator, a small validator's status there also lists the undialed ones as missing for 20 slots instead of 4.

**Test.** `TestCrowdedHostsDeferTheMeshWhileTheHubsRecover`. [The relay searches](relay-searches-during-slow-dials.md) were fixed and measured together with this.
