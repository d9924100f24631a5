# Runs on two machines paid one payment under two IDs

**Found by** two documented limits, and an independent test of payments that paused a run for 7 minutes.

**How it showed.** Six runs with their own state directories sent one `TxId` under six `UETR`s. All six settled, in each of three rounds. `genesis repay` and `pay` did the same on a genesis without markers. A paused run paid without a new check.

**Cause.** A run read, and then wrote. The ledger excludes only equal IDs.

| Option | Verdict |
| --- | --- |
| A transfer also uses an ID of its canonical identity | Not built. "May be the same" is not transitive: `01/02/2027` and `02/01/2027` differ, and both may be `2027-02-01`. An export without a text matches two that differ in it. So a canonical ID refuses honest payments or misses repeats. The history index and the ID lists also have exactly one ID per item. |
| Execution rejects a transfer if one with its payee and amount follows a signed height | Not built. It alone covers clients that do not cooperate. It needs a second remembered digest for every transfer, an outcome that leaves the ID unused, and a transaction format that released clients cannot parse. |
| A lease per run, in used IDs | Chosen. It needs no new rule, works under version 3, and leaves the search as the only definition of a repeat. |

**Fix.** After its search, a run writes a [lease](../docs/formats.md#leases), and waits for the earlier ones whose filter matches one of its rows. The ledger orders them, so there is no deadlock. It then reads the entries since its search,
and starts again if one matches. No signature outlasts the lease: a slow or paused run searches again under a new one. Runs of the same file do not wait for each other. Each of the three rounds now pays once.

**On the way.** A run whose row got `id_conflict` kept its lease, and concurrent runs with one `EndToEndId` waited for it. A proven conflict is final.
A run that was killed after its submission delayed an overlapping file by 5 minutes. So a lease lists its IDs if they fit, and ends once they have receipts.
An independent test then found a livelock: a run whose lease had aged while it waited did not release it, so the next one aged too. Such a lease is now released, and so is that of a file whose repeat finds every row final.

**Left open:** [a first payment without a lease](first-payment-without-a-lease.md).

**Cost.** One slot and two rejected transfers per run with such a row. After a killed run with unsent rows or over 36 KiB of IDs, another file can wait 5 minutes. With 300 ms slots, in three alternating runs on a crowded machine, one numeric row took 0.8 to 1.0 s
against 0.6 to 1.0 s. 10,000 pacs.008 payments took 2.3 to 2.9 s against 1.5 to 2.0 s, which includes [the new fingerprint](fingerprint-in-its-own-stanza.md).

**Tests.** Those of `pay_lease_test.go`, and `TestRepayConcurrentWithPayPaysNothingAgain`.
