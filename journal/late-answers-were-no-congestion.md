# Probes kept a slow network from recovering

The expected failure `TestRebootedNetworkFinalizesInTimeOnSlowCores` led to it. That test could never pass in version 5, because all its validators were candidates. It now has persistent digest stores.
Fifteen validators with 0.0007 cores each then had no block for three minutes, and over half of their messages were presences.

An answer that took over two probe timeouts was no sample, since it may measure a pause. So a network in which all answers were that late did not count as congested. Its timeouts stayed short, and it sent more probes and searched for relays.

Now a late answer is a sample if its probe was sent after another late answer had arrived. Under congestion, a peer that takes over a quarter slot to answer gets one probe per two such delays, and at least one per two slots.

| Cores | Change | First block, in six seeds | Blocks in the next minute |
| --- | --- | --- | --- |
| 0.001 | None | 8 to 16 s | 20 to 22 |
| 0.001 | Pacing | 7 to 12 s | 21 to 23 |
| 0.001 | Both | 6 to 11 s | 21 to 23 |
| 0.0007 | None, or pacing | None in 120 s | 0 |
| 0.0007 | Both | 27 to 58 s | 12 to 13 |

`TestRebootedNetworkRecoversOnSlowCores` shows the recovery. The deadline is still missed, so the expected failure stays.

## Not fixed

- `TestBacklogSettlesInTimeWithoutOrderReports` still fails. Allowances that grow without reports would let a faulty disseminator name more private batches than validators can fetch in a view.
- Dials were not changed.
