# Comparison with CometBFT

[The last search](#version-5-without-ifma) has the current ratios. The sections are in the order of the measurements.

The target is four times CometBFT's rate at 16 and 64 validators. An earlier comparison, on another machine and with another harness, gave
36,360/s against 15,829/s (2.3) and 6,000/s against 1,926/s (3.1). This one repeats it with Marrow `3269ce1`. **The target is missed.**

| Validators | Marrow | p99 of its runs | CometBFT v0.40.1 | p99 of its runs | Ratio | Highest rates that passed at least once |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | 31,600/s | 2.9, 2.6, 2.5 s | 24,000/s | 2.8, 5.3, 2.4 s | 1.3 | 48,086/s and 27,600/s: 1.7 |
| 64 | 5,217/s | 3.4, 4.8, 3.8 s | 3,369/s | 4.9, 3.9, 4.0 s | 1.5 | 7,935/s and 3,874/s: 2.0 |

Other work shared the machine and was not excluded from the measured cores. The load average was 281 to 804 during Marrow's counted runs, and
55 to 160 during CometBFT's, so the counted ratios seemed to understate Marrow. The last column and CPU time are less sensitive to this. At the
rates of that column, Marrow used 4.9 to 5.0 µs per transfer against 9.0 µs, and 8.2 to 8.3 µs against 15.7 to 17.4 µs, in the passing runs.
Both suggested a ratio near 2, but a [repeat with less contention](#repeat-with-less-contention) did not confirm it: it gave 1.2 to 1.3.

## Method

The machine was a 32-vCPU Zen 5 virtual machine with AVX-512 IFMA. Validators ran on cores 24 to 27 and the load on 28 to 31, one network at a
time, in its own network namespace. A rate counts if, in three 20 s runs, every transaction commits and p99 is at most 6 s. The search alternated
between the four combinations of system and size. It went down about 15% after one failure, and up after three passes. CometBFT's search
finished first, so Marrow's six counted runs alternated only with each other.

    taskset -c 28-31 marrow-lab bench --validators N --rate R --duration 20s --cpus 24,25,26,27 --drain-timeout 10s

Marrow used its defaults: it verified every signature, called fsync, and had its receipts verified by the client.

CometBFT was unmodified, with one process per validator and the application in that process. The harness was written anew and is not kept.

- Transactions had 160 bytes and no signature check. The application changed two balances in memory. Voting power was equal.
- Open-loop load went evenly to all validators over a binary stream, in 50 ms batches. Latency ran from the scheduled send time to the reply that
  the receiving validator sent on `Commit`, without a proof.
- It used the `app` mempool with a 250 ms reap interval, a star topology, 64 KiB packets, 1 GiB/s rate limits and `GOGC=400`, with no indexer, RPC
  server, peer exchange or stored ABCI responses.
- Its processes could use any of the four cores, and relaying validators had `GOMAXPROCS=4`. Each Marrow validator was pinned to one core.

| Label in the tables | Setting |
| --- | --- |
| memdb | `db_backend = "memdb"` instead of `goleveldb`. The consensus WAL and the signer's state stay on disk. |
| commit, sleep | `timeout_commit` (default 1 s) and `peer_gossip_sleep_duration` (default 100 ms) |
| tuned | memdb and commit 500 ms; at 16 validators also sleep 25 ms. The search used this. |
| no gossip | No mempool broadcast: each validator proposes only the transactions that it received. |
| fanout 8 | A tree with 8 children per node instead of the star |
| one core each | Pinned like Marrow |

## Findings

- CometBFT's counted rates are 1.5 and 1.7 times the earlier ones. The machine and the harness both differ, and their effects were not separated.
  Marrow's rates here must not be divided by CometBFT's earlier ones.
- Disabling gossip was expected to make CometBFT much cheaper. It saved about a tenth of the CPU time at most, and failed on latency, because a
  transaction waits until its own validator proposes.
- Pinned like Marrow, CometBFT passed none of three runs at 24,000/s and two of three at 3,369/s. The load average was 181 to 727, so these runs do not
  separate the effect of pinning from that of contention.
- Marrow's client becomes expensive past saturation. The load process used 34 µs per settled transfer at 36,360/s (first run), but 72 µs at 55,300/s
  and 101 µs at 63,594/s, where it retried over 80% of the transactions. Its four cores may have contributed to those two failures.

## All runs

CPU is one validator's mean time per committed transaction. The load average is the one-minute value before and after the run, and includes the
measured processes. The search ran from 11:05:51 to 11:23; earlier runs chose the starting rates and CometBFT's settings. Unfinished
transactions had no result 10 s after the last send.

### 16 validators

| Start | System | Rate per second | p99, s | CPU, µs | Load average | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 10:54:50 | Marrow `9dfe9fd` | 36,360 | 2.68 | 5.7 | 18, 21 | pass |
| 10:55:57 | Marrow `9dfe9fd` | 48,086 | 3.94 | 4.9 | 39, 49 | pass |
| 10:57:09 | Marrow `9dfe9fd` | 63,594 |  | 8.0 | 53, 23 | **fail**, 422,189 unfinished |
| 10:58:26 | CometBFT | 18,180 | 3.30 | 10.7 | 22, 18 | pass |
| 10:58:56 | CometBFT, no gossip, commit 0s, sleep 10ms | 31,800 | 11.26 | 9.6 | 17, 19 | **fail** |
| 11:00:04 | CometBFT | 31,800 | 16.39 | 10.5 | 31, 25 | **fail** |
| 11:01:18 | CometBFT, no gossip, commit 0s, sleep 10ms | 55,300 |  | 9.2 | 72, 68 | **fail**, 406,548 unfinished |
| 11:01:54 | CometBFT, tuned | 24,000 | 5.36 | 10.6 | 68, 52 | pass |
| 11:02:54 | Marrow `9dfe9fd` | 55,300 |  | 7.3 | 62, 84 | **fail**, 142,861 unfinished |
| 11:04:15 | CometBFT, memdb, no gossip, commit 0s, sleep 5ms | 24,000 | 6.82 | 9.5 | 84, 71 | **fail** |
| 11:05:51 | Marrow `3269ce1` | 48,086 | 4.11 | 5.0 | 106, 75 | pass |
| 11:06:33 | CometBFT, tuned | 24,000 | 2.78 | 9.2 | 75, 59 | pass |
| 11:08:07 | Marrow `3269ce1` | 48,086 | 15.09 | 6.4 | 60, 96 | **fail** |
| 11:09:11 | CometBFT, tuned | 24,000 | 5.29 | 10.1 | 96, 125 | pass |
| 11:10:46 | Marrow `3269ce1` | 41,814 | 10.04 | 6.2 | 150, 81 | **fail** |
| 11:11:34 | CometBFT, tuned | 24,000 | 2.38 | 9.2 | 81, 62 | pass |
| 11:13:03 | Marrow `3269ce1` | 36,360 | 2.60 | 5.1 | 55, 42 | pass |
| 11:13:39 | CometBFT, tuned | 27,600 | 3.39 | 9.0 | 42, 35 | pass |
| 11:15:12 | Marrow `3269ce1` | 36,360 | 2.84 | 6.0 | 44, 303 | pass |
| 11:15:50 | CometBFT, tuned | 27,600 | 6.08 | 9.6 | 303, 257 | **fail** |
| 11:17:26 | Marrow `3269ce1` | 36,360 |  | 8.6 | 513, 576 | **fail**, 2,853 unfinished |
| 11:19:38 | Marrow `3269ce1` | 31,600 | 2.95 | 6.8 | 776, 804 | pass |
| 11:20:46 | Marrow `3269ce1` | 31,600 | 2.61 | 6.5 | 690, 389 | pass |
| 11:21:53 | Marrow `3269ce1` | 31,600 | 2.50 | 5.9 | 281, 506 | pass |
| 11:25:21 | CometBFT, tuned, one core each | 24,000 | 6.41 | 9.5 | 663, 666 | **fail** |
| 11:26:23 | CometBFT, tuned, one core each | 24,000 | 9.57 | 11.2 | 727, 617 | **fail** |
| 11:27:30 | CometBFT, tuned, one core each | 24,000 | 9.67 | 10.6 | 486, 299 | **fail** |

### 64 validators

| Start | System | Rate per second | p99, s | CPU, µs | Load average | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 10:55:25 | Marrow `9dfe9fd` | 6,000 | 3.27 | 9.2 | 21, 39 | pass |
| 10:56:36 | Marrow `9dfe9fd` | 7,935 | 5.84 | 8.2 | 49, 53 | pass |
| 10:59:32 | CometBFT | 1,926 | 3.63 | 26.1 | 18, 31 | pass |
| 11:00:42 | CometBFT, fanout 8 | 3,000 | 7.24 | 21.3 | 25, 72 | **fail** |
| 11:02:22 | CometBFT, tuned | 3,369 | 4.96 | 18.8 | 52, 62 | pass |
| 11:04:44 | Marrow `9dfe9fd` | 9,125 | 13.31 | 8.7 | 71, 106 | **fail** |
| 11:07:00 | Marrow `3269ce1` | 7,935 | 4.84 | 8.3 | 59, 63 | pass |
| 11:07:35 | CometBFT, tuned | 3,369 | 4.87 | 19.1 | 63, 60 | pass |
| 11:09:39 | Marrow `3269ce1` | 7,935 | 6.35 | 8.4 | 125, 160 | **fail** |
| 11:10:15 | CometBFT, tuned | 3,369 | 3.90 | 16.6 | 160, 150 | pass |
| 11:12:01 | Marrow `3269ce1` | 6,900 | 4.95 | 9.1 | 61, 67 | pass |
| 11:12:33 | CometBFT, tuned | 3,369 | 4.01 | 19.0 | 67, 55 | pass |
| 11:14:08 | Marrow `3269ce1` | 6,900 | 3.76 | 8.9 | 35, 46 | pass |
| 11:14:40 | CometBFT, tuned | 3,874 | 4.55 | 17.4 | 46, 44 | pass |
| 11:16:21 | Marrow `3269ce1` | 6,900 | 10.14 | 9.8 | 257, 381 | **fail** |
| 11:16:54 | CometBFT, tuned | 3,874 | 3.41 | 15.7 | 381, 521 | pass |
| 11:18:17 | Marrow `3269ce1` | 6,000 | 9.29 | 11.0 | 548, 521 | **fail** |
| 11:18:54 | CometBFT, tuned | 3,874 | 24.53 | 15.1 | 521, 776 | **fail** |
| 11:20:14 | Marrow `3269ce1` | 5,217 | 3.41 | 10.2 | 804, 690 | pass |
| 11:21:22 | Marrow `3269ce1` | 5,217 | 4.84 | 11.6 | 389, 281 | pass |
| 11:22:29 | Marrow `3269ce1` | 5,217 | 3.77 | 11.2 | 506, 478 | pass |
| 11:25:51 | CometBFT, tuned, one core each | 3,369 | 5.49 | 17.1 | 666, 727 | pass |
| 11:26:56 | CometBFT, tuned, one core each | 3,369 | 5.27 | 17.2 | 617, 486 | pass |
| 11:28:02 | CometBFT, tuned, one core each | 3,369 | 6.17 | 17.1 | 275, 181 | **fail** |

## Repeat with less contention

The search was repeated from 11:30 to 11:43 with the same Marrow binaries (`3269ce1`), harness and pass criterion, starting from the highest rates
that had passed once. Two series ran concurrently, each alternating between the systems: 16 validators on cores 16 to 19 with the load on 20 to 23
(the harness was rebuilt with those core numbers), and 64 validators on 24 to 27 with the load on 28 to 31.

| Validators | Marrow | p99 of its runs | CometBFT v0.40.1 | p99 of its runs | Ratio | Highest rates that passed at least once |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | 31,600/s | 2.8, 2.6, 2.6 s | 24,000/s | 4.0, 3.3, 2.8 s | 1.3 | 41,814/s and 27,600/s: 1.5 |
| 64 | 5,217/s | 3.4, 4.4, 3.1 s | 3,874/s | 4.2, 4.2, 4.7 s | 1.3 | 6,900/s and 4,455/s: 1.5 |

- Until about 11:34:45, other tests ran unpinned. They used 1.7 to 8.6 cores in 5 s samples taken from 11:32. Afterwards, other processes
  allowed on the measured cores used about 0.1 core, and 0.7 at most. Work pinned to cores 0 to 15 was not sampled.
- Because that contention may have caused early failures, a second search started at 41,814/s and 27,600/s, and at 6,900/s and 4,455/s. The deadline
  left it incomplete, except for CometBFT at 64 validators, which passed three runs at 4,455/s. Against that rate, the ratio is 1.2.
- Over both searches, Marrow passed three of four runs at 36,360/s, none of two at 6,000/s and one of three at 6,900/s. CometBFT passed three of six
  at 27,600/s and four of five at 4,455/s. When its first search had ended, it repeated its failed rate to keep the alternation.
- Marrow also failed after 11:34:45, at 36,360/s, 41,814/s, 6,000/s and 6,900/s, so the overload alone does not explain its earlier failures. Every
  failure of either system was on p99, with all transactions committed. Marrow's `retried_count` was 18% to 63% of the transactions in its failed
  runs, and at most 7% in its passing runs. Whether the retries cause the latency or follow from it was not investigated.

### Repeat at 16 validators

| Start | Search | System | Rate per second | p99, s | CPU, µs | Load average | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 11:30:57 | 1 | Marrow | 48,086 | 6.57 | 5.4 | 36, 45 | **fail** |
| 11:31:38 | 1 | CometBFT, tuned | 27,600 | 6.72 | 9.4 | 45, 47 | **fail** |
| 11:32:07 | 1 | Marrow | 41,814 | 3.88 | 5.5 | 49, 45 | pass |
| 11:32:47 | 1 | CometBFT, tuned | 24,000 | 3.97 | 10.0 | 45, 47 | pass |
| 11:33:15 | 1 | Marrow | 41,814 | 6.20 | 6.1 | 47, 61 | **fail** |
| 11:33:57 | 1 | CometBFT, tuned | 24,000 | 3.27 | 9.7 | 61, 64 | pass |
| 11:34:24 | 1 | Marrow | 36,360 | 3.66 | 6.4 | 64, 54 | pass |
| 11:35:02 | 1 | CometBFT, tuned | 24,000 | 2.83 | 9.8 | 54, 63 | pass |
| 11:35:30 | 1 | Marrow | 36,360 | 7.63 | 5.8 | 63, 55 | **fail** |
| 11:36:10 | 1 | CometBFT, tuned | 27,600 | 6.40 | 9.7 | 55, 69 | **fail** |
| 11:36:40 | 1 | Marrow | 31,600 | 2.75 | 6.8 | 69, 42 | pass |
| 11:37:16 | 1 | CometBFT, tuned | 27,600 | 5.69 | 9.6 | 42, 31 | pass |
| 11:37:44 | 1 | Marrow | 31,600 | 2.58 | 6.0 | 31, 31 | pass |
| 11:38:18 | 1 | CometBFT, tuned | 27,600 | 5.45 | 9.3 | 31, 45 | pass |
| 11:38:48 | 1 | Marrow | 31,600 | 2.60 | 6.1 | 42, 52 | pass |
| 11:39:23 | 2 | Marrow | 41,814 | 7.01 | 6.1 | 52, 52 | **fail** |
| 11:40:03 | 2 | CometBFT, tuned | 27,600 | 3.57 | 9.1 | 52, 54 | pass |
| 11:40:31 | 2 | Marrow | 36,360 | 2.75 | 5.9 | 54, 54 | pass |
| 11:41:08 | 2 | CometBFT, tuned | 27,600 | 10.34 | 10.9 | 54, 47 | **fail** |
| 11:41:40 | 2 | Marrow | 36,360 | 3.03 | 5.9 | 47, 44 | pass |
| 11:42:17 | 2 | CometBFT, tuned | 24,000 | 3.90 | 10.1 | 44, 38 | pass |

### Repeat at 64 validators

| Start | Search | System | Rate per second | p99, s | CPU, µs | Load average | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 11:30:43 | 1 | Marrow | 7,935 | 12.85 | 9.8 | 26, 47 | **fail** |
| 11:31:21 | 1 | CometBFT, tuned | 3,874 | 4.21 | 16.3 | 47, 44 | pass |
| 11:31:53 | 1 | Marrow | 6,900 | 7.50 | 9.5 | 44, 49 | **fail** |
| 11:32:28 | 1 | CometBFT, tuned | 3,874 | 4.17 | 16.1 | 49, 45 | pass |
| 11:32:59 | 1 | Marrow | 6,000 | 6.59 | 10.5 | 45, 51 | **fail** |
| 11:33:33 | 1 | CometBFT, tuned | 3,874 | 4.66 | 16.3 | 51, 62 | pass |
| 11:34:04 | 1 | Marrow | 5,217 | 3.37 | 10.0 | 62, 59 | pass |
| 11:34:35 | 1 | CometBFT, tuned | 4,455 | 6.45 | 14.8 | 59, 54 | **fail** |
| 11:35:07 | 1 | Marrow | 5,217 | 4.42 | 10.3 | 51, 59 | pass |
| 11:35:38 | 1 | CometBFT, tuned | 4,455 | 5.41 | 14.6 | 59, 55 | pass |
| 11:36:10 | 1 | Marrow | 5,217 | 3.12 | 10.1 | 55, 69 | pass |
| 11:38:16 | 2 | Marrow | 6,900 | 3.12 | 8.3 | 27, 42 | pass |
| 11:38:48 | 2 | CometBFT, tuned | 4,455 | 4.52 | 14.3 | 42, 53 | pass |
| 11:39:18 | 2 | Marrow | 6,900 | 8.28 | 9.6 | 53, 60 | **fail** |
| 11:39:52 | 2 | CometBFT, tuned | 4,455 | 3.94 | 14.3 | 60, 57 | pass |
| 11:40:22 | 2 | Marrow | 6,000 | 8.50 | 11.2 | 57, 58 | **fail** |
| 11:40:56 | 2 | CometBFT, tuned | 4,455 | 5.05 | 14.9 | 58, 51 | pass |
| 11:41:27 | 2 | Marrow | 5,217 | 3.27 | 10.2 | 51, 44 | pass |
| 11:41:58 | 2 | CometBFT, tuned | 5,123 | 8.30 | 14.0 | 44, 46 | **fail** |

## CPU per transfer against earlier commits

`marrow-lab bench --validators 16 --rate 20000` ran on cores 0 to 23, concurrently with the runs above, with each commit's own binaries. The target
for `stdlib_verify_us` over `cpu_us_per_transfer` is 20 with IFMA, and is **missed**. These runs show no difference from the release `c1218f3`
beyond their noise. `0af2854` is the baseline. The first nine runs had much less contention than the last nine.

| Start | Commit | `stdlib_verify_us` | `cpu_us_per_transfer` | Ratio | p99, s | Load average |
| --- | --- | --- | --- | --- | --- | --- |
| 10:55:05 | `9dfe9fd` | 58.1 | 6.96 | 8.3 | 2.10 | 19, 41 |
| 10:55:49 | `c1218f3` | 59.5 | 6.88 | 8.6 | 2.12 | 41, 56 |
| 10:56:29 | `0af2854` | 59.7 | 8.86 | 6.7 | 2.14 | 56, 53 |
| 10:57:08 | `9dfe9fd` | 63.2 | 7.62 | 8.3 | 2.10 | 53, 36 |
| 10:57:51 | `c1218f3` | 63.0 | 7.36 | 8.6 | 2.11 | 36, 20 |
| 10:58:34 | `0af2854` | 59.0 | 8.93 | 6.6 | 2.15 | 20, 20 |
| 10:59:12 | `9dfe9fd` | 64.3 | 7.50 | 8.6 | 2.08 | 20, 26 |
| 10:59:56 | `c1218f3` | 66.5 | 7.76 | 8.6 | 2.11 | 26, 27 |
| 11:00:39 | `0af2854` | 65.3 | 9.40 | 7.0 | 2.72 | 27, 71 |
| 11:16:27 | `3269ce1` | 61.3 | 7.29 | 8.4 | 5.15 | 249, 499 |
| 11:17:20 | `c1218f3` | 60.1 | 9.02 | 6.7 | 2.66 | 499, 622 |
| 11:18:08 | `0af2854` | 59.8 | 9.71 | 6.2 | 3.12 | 622, 521 |
| 11:18:53 | `3269ce1` | 59.5 | 10.27 | 5.8 | 32.85 | 521, 773 |
| 11:20:33 | `c1218f3` | 60.2 | 7.96 | 7.6 | 2.92 | 773, 458 |
| 11:21:16 | `0af2854` | 62.0 | 9.62 | 6.4 | 2.18 | 458, 302 |
| 11:21:57 | `3269ce1` | 59.7 | 7.04 | 8.5 | 2.39 | 302, 487 |
| 11:23:42 | `c1218f3` | 61.4 | 7.52 | 8.2 | 2.40 | 487, 547 |
| 11:24:25 | `0af2854` | 58.9 | 9.19 | 6.4 | 2.45 | 547, 656 |

The run at 11:18:53 failed the checker's liveness limit: it missed 7 of 15 slots, and finality paused for 4.87 and 4.35 slots. Every transfer
settled, and no safety check failed. Contention is the likely cause, but this was not investigated.

## A peer that verifies signatures and stores its blocks

The target is a ratio of 2 against CometBFT as configured above, and 4 against the form that users would run. The runs below are not a search, and give no ratio.

### The two forms of CometBFT

CometBFT v0.40.1 was unmodified, with one process per validator. The harness was written anew and is not kept. Load, topology and limits were as in
[Method](#method). In addition, `timeout_propose` was 10 s so that no round fails at saturation, blocks could have 64 MiB, and the mempool's seen cache had
100 entries, because the application rejects repeated IDs itself. There were 640 keys and 64,000 accounts with Zipf skew 1.01, as in Marrow's load.

| | Unsigned | Signed and durable |
| --- | --- | --- |
| Signatures | None checked | curve25519-voi (AVX2) with cached keys, in batches of what arrived in one reap interval, up to 2,048. `ProcessProposal` verifies only what the pool lacks. |
| Blocks and consensus state | memdb | goleveldb without compression, with a 32 MiB write buffer for blocks |
| Balances and IDs | In memory | In memory. `Commit` appends the changed balances and new IDs to a log, and calls fdatasync before it replies. |

A counter on one validator showed one verification per committed transfer. Of 1,000 transfers, five had invalid signatures, and five did not commit.
The signed form still does less than Marrow: it has no state tree, history index, snapshot, receipt proof or HTTP, and its log is never read back. Its star has a
single point of failure. Not tried: several transfers in one CometBFT transaction, Pebble, the libp2p transport, and Marrow's IFMA verifier in the peer.

Single 10 s runs on the shared Zen 5 machine, on exclusive cores, chose the settings. They started from "tuned" above.

| Validators | Form | Rate per second | Change | p99, s | CPU, µs |
| --- | --- | --- | --- | --- | --- |
| 16 | Unsigned | 30,000 | | 2.44 | 7.5 |
| 16 | Unsigned | 30,000 | commit 0 s, `GOMAXPROCS=2` for leaves | 1.92 | 8.2 |
| 16 | Signed | 9,000 | (one validator profiled) | 2.36 | 24.7 |
| 16 | Signed | 9,000 | reap 500 ms, commit 100 ms | 2.44 | 25.3 |
| 64 | Unsigned | 4,500 | | 4.55 | 16.8 |
| 64 | Signed | 1,600 | | 4.77 | 43.7 |
| 64 | Signed | 1,600 | reap 500 ms, commit 1 s | 4.00 | 40.9 |
| 64 | Signed | 1,600 | sleep 50 ms, `flush_throttle_timeout` 40 ms | 3.41 | 44.2 |

The profiled validator spent 58% of its time on transfers' signatures.

### Marrow's profile with many validators per core

`perf record -g` sampled the four validator cores of Zen 5 for 6 s, with `a0e2cd1` and debug logs. Both 16 s runs were past saturation: p99 was 9.1 and
10.7 s, at 6.8 and 11.8 µs per transfer. System calls count toward their callers.

| Share of the cores, % | 16 validators, 42,000/s | 64 validators, 7,000/s |
| --- | --- | --- |
| Transfers' signatures: arriving batches; at ingress; at the disseminator | 31.3; 5.5; 2.3 | 22.6; 2.8; 1.7 |
| Parsing, hashing and execution | 19.9 | 15.2 |
| Ingress and HTTP | 10.3 | 8.5 |
| BLS | 2.8 | 10.8 |
| Peer connections | 4.1 | 8.5 |
| Storage | 4.5 | 5.8 |
| Compression | 4.4 | 4.5 |
| Broadcast, with the signatures of batches and segments | 2.6 | 5.3 |
| Garbage collection and scheduling | 2.0 | 4.9 |
| Other; idle | 3.8; 6.6 | 4.3; 5.0 |

Costs per message and per block were expected to dominate at 64 validators. They do not: BLS, connections, broadcast and the runtime are 30% together, so
removing all four would gain a factor of 1.4.

Fewer disseminators made no measurable difference, and the change was not kept. Three alternating pairs of 20 s runs, `761bf6f`, 64 validators, 6,000/s:

| `BytesPerDisseminator` | p99, s | CPU, µs | Retried of 120,000 |
| --- | --- | --- | --- |
| 256 KiB (default) | 2.86, 5.89, 5.99 | 8.9, 11.1, 10.7 | 0; 25,790; 19,647 |
| 1 MiB | 2.93, 5.35, 2.90 | 8.8, 11.5, 9.0 | 0; 11,043; 0 |

The runs form two groups: those with retries cost 20% to 30% more per transfer. Whether retries add that cost, or slower cores cause the retries, was not separated.

### The search at 761bf6f

Each row ran on its own idle eight-core virtual machine, with the three systems alternating, in steps of 7%. The variants are the peer's settings: 0 reaps every 250 ms with a
commit timeout of 500 ms; 1 reaps every 500 ms with 100 ms (1 s at 64 validators); 2 has no commit timeout and two threads per leaf. Two searches ran out of time before
their third run. The unsigned peer reached 30,000/s in a 10 s run on Zen 5, where Marrow failed at 42,000/s, so the ratio depends on the machine.

| Validators | Peer variant | Marrow | Unsigned | Signed and durable | Ratio (target 2) | Ratio (target 4) |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | 0 | 29,390/s | 15,230/s | 8,390/s | 1.9 | 3.5 |
| 16 | 1 | 31,440/s | 17,440/s | 9,610/s | 1.8 | 3.3 |
| 16 | 2 | 33,640/s | 17,440/s | 7,840/s | 1.9 | 4.3 |
| 64 | 0 | 3,490/s (unconfirmed, 1 of 3 runs) | 2,140/s | 480/s | 1.6 | 7.3 |
| 64 | 1 | 3,740/s (unconfirmed, 2 of 3 runs) | 2,000/s (unconfirmed, 1 of 3 runs) | 550/s | 1.9 | 6.8 |
| 64 | 2 | 4,280/s | 2,290/s | 590/s | 1.9 | 7.3 |

| Validators | Peer variant | System | Rate: p99 in ms, in order; failures are bold |
| --- | --- | --- | --- |
| 16 | 0 | Marrow | **36,000: unfinished**; 27,460: 3135; 31,440: 4776; **33,640: 6404**; **31,440: 6499**; 29,390: 2518; 29,390: 2634; 29,390: 2466 |
| 16 | 0 | Signed and durable | **11,000: 13551**; 8,390: 4547; **9,610: 8735**; **8,980: 6313**; 8,390: 4749; 8,390: 5542 |
| 16 | 0 | Unsigned | **28,000: unfinished**; **21,360: unfinished**; 16,300: 3997; 18,660: 5177; **19,960: 12147**; **18,660: 8115**; **17,440: 6363**; **16,300: 8343**; 15,230: 2628; 15,230: 4894; 15,230: 2843 |
| 16 | 1 | Marrow | **36,000: 19009**; 27,460: 3530; 31,440: 3195; 33,640: 2568; 33,640: 4686; **33,640: 9466**; 31,440: 3104; 31,440: 3326 |
| 16 | 1 | Signed and durable | **11,000: 8780**; 8,390: 4434; 9,610: 5823; **10,280: 8506**; 9,610: 4559; 9,610: 3003 |
| 16 | 1 | Unsigned | **28,000: unfinished**; **21,360: 11219**; 16,300: 2428; 18,660: 5997; **19,960: 8731**; **18,660: 8893**; 17,440: 2771; 17,440: 5093; 17,440: 4365 |
| 16 | 2 | Marrow | **36,000: unfinished**; 27,460: 2990; 31,440: 3160; 33,640: 3433; 33,640: 4138; 33,640: 3519 |
| 16 | 2 | Signed and durable | **11,000: 14044**; **8,390: 10710**; 6,400: 2844; 7,330: 3440; 7,840: 3026; 7,840: 4016; 7,840: 3697 |
| 16 | 2 | Unsigned | **28,000: unfinished**; **21,360: 13929**; 16,300: 5584; **18,660: 9877**; 17,440: 2626; 17,440: 4514; 17,440: 3262 |
| 64 | 0 | Marrow | **6,000: 12457**; 4,580: 3032; 5,240: 5696; **5,610: unfinished**; **5,240: unfinished**; **4,900: unfinished**; **4,580: unfinished**; **4,280: unfinished**; 3,260: 2534; **3,740: 7244**; 3,490: 3614 |
| 64 | 0 | Signed and durable | **2,000: 17790**; **1,530: 17261**; **1,160: 13013**; **890: 9849**; **680: 8138**; **520: 6266**; 390: 4388; 450: 4199; 480: 4515; 480: 5263; 480: 5293 |
| 64 | 0 | Unsigned | **4,500: 15422**; **3,430: 17228**; **2,620: 10051**; 2,000: 4005; **2,290: 7582**; 2,140: 5152; 2,140: 4670; 2,140: 4136 |
| 64 | 1 | Marrow | **6,000: unfinished**; 4,580: 2949; **5,240: 8941**; **4,900: unfinished**; **4,580: unfinished**; **4,280: 9475**; 3,260: 3826; 3,740: 5028; **4,000: 7654**; 3,740: 4522 |
| 64 | 1 | Signed and durable | **2,000: 15437**; **1,530: unfinished**; **1,160: 14980**; **890: 8813**; **680: 6653**; 520: 4426; **590: 6652**; 550: 4308; 550: 5414; 550: 5557 |
| 64 | 1 | Unsigned | **4,500: unfinished**; **3,430: 8965**; **2,620: 8341**; 2,000: 4480; 2,290: 5456; 2,450: 5518; 2,450: 5232; **2,450: 7433**; 2,290: 5017; **2,290: 8808** |
| 64 | 2 | Marrow | **6,000: unfinished**; 4,580: 3853; **5,240: 8331**; **4,900: 6589**; **4,580: unfinished**; 4,280: 3595; 4,280: 2787; 4,280: 2929 |
| 64 | 2 | Signed and durable | **2,000: unfinished**; **1,530: unfinished**; **1,160: 15775**; **890: 12007**; **680: 6374**; 520: 4298; 590: 5750; **630: 6209**; 590: 5672; 590: 4883 |
| 64 | 2 | Unsigned | **4,500: unfinished**; **3,430: unfinished**; **2,620: 7194**; 2,000: 4477; 2,290: 4138; 2,450: 4059; **2,450: 6031**; 2,290: 4690; 2,290: 5711 |

### The search at 87c5e73

**Against the unsigned peer, the target of 2 is met at 64 validators and missed at 16. Against the signed one, the target of 4 is met in three rows of four.**

The method is that of the last search, on four Zen 5 machines, with the validators on cores 0 to 3 and the load on 4 to 7. Page caches were not filled. Variant 0 was not repeated.
The harness was written a third time from the description above, and is not kept. On the shared Zen 5 machine it took 7.5 µs per transfer unsigned and 21.0 signed at 16 validators, and 14.5 unsigned at 64,
so it is no slower than the last one. Of 3,000 transfers, the 15 with invalid signatures did not commit. It signs before the run, whereas Marrow's waits include signing.

| Validators | Peer variant | Marrow | Unsigned | Signed and durable | Ratio (target 2) | Ratio (target 4) |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | 1 | 36,730/s | 18,540/s | 6,660/s | 1.98 | 5.5 |
| 16 | 2 | 39,300/s | 21,220/s | 10,000/s | 1.85 | 3.9 |
| 64 | 1 | 8,030/s | 3,550/s | 750/s | 2.26 | 10.7 |
| 64 | 2 | 7,500/s | 3,100/s | 650/s | 2.42 | 11.5 |

The machines' speed drifted: on the second, Marrow took 4.5 to 6.6 µs at one rate, and the unsigned peer 9.4 to 11.5. The peer's last passes there had a p99 of 2.2 to 2.6 s and Marrow's 2.5 s, so both might
have passed higher rates then. The peer's rates rose since the last search too, so only the ratios compare. The signed peer's rate at 64 validators is set by latency: its p99 was 3.5 s or more at every rate.

| Validators | Peer variant | System | Rate: p99 in ms, in order; failures are bold |
| --- | --- | --- | --- |
| 16 | 1 | Marrow | **45,000: unfinished**; 36,730: 4609; **42,060: 8692**; **39,300: 6745**; 36,730: 4268; 36,730: 4324 |
| 16 | 1 | Unsigned | **26,000: unfinished**; **21,220: 9790**; 17,320: 2316; 19,840: 4868; **19,840: 7230**; 18,540: 3846; 18,540: 4151; 18,540: 4264 |
| 16 | 1 | Signed and durable | **10,000: 9837**; **8,160: 6396**; 6,660: 4329; **7,630: 6796**; 7,130: 4468; 7,130: 4502; **7,130: 6010**; 6,660: 4000; 6,660: 3845 |
| 16 | 2 | Marrow | **45,000: unfinished**; 36,730: 2615; **42,060: 6463**; 39,300: 5838; 39,300: 2491; 39,300: 2510 |
| 16 | 2 | Unsigned | **26,000: unfinished**; 21,220: 3714; **24,300: 9675**; **22,710: 12156**; 21,220: 2640; 21,220: 2315 |
| 16 | 2 | Signed and durable | 10,000: 5959; **12,250: 11239**; **11,450: 9852**; **10,700: 8636**; 10,000: 4332; 10,000: 2210 |
| 64 | 1 | Marrow | 7,500: 4447; 9,190: 4827; **11,260: unfinished**; 10,520: 2877; **10,520: 10651**; **9,830: 7695**; **9,190: 6691**; **8,590: 6165**; 8,030: 3954; 8,030: 3619; 8,030: 4065 |
| 64 | 1 | Unsigned | **3,800: 8030**; 3,100: 4369; 3,550: 3926; 3,550: 3641; 3,550: 3792 |
| 64 | 1 | Signed and durable | **1,200: 10284**; **980: 6419**; 800: 5185; **920: 6249**; 860: 5263; 860: 5224; **860: 7182**; 800: 4642; **800: 6007**; 750: 4366; 750: 5447; 750: 4587 |
| 64 | 2 | Marrow | 7,500: 5790; **9,190: unfinished**; **8,590: no start**; **8,030: 7517**; 7,500: 2976; 7,500: 5400 |
| 64 | 2 | Unsigned | **3,800: 9579**; 3,100: 4463; **3,550: 6047**; 3,320: 2776; **3,320: 7863**; 3,100: 3875; 3,100: 4008 |
| 64 | 2 | Signed and durable | **1,200: 9565**; **980: 10558**; **800: 6290**; 650: 4455; **750: 6540**; **700: 6455**; 650: 3480; 650: 4836 |

Marrow's runs with unfinished transfers failed the checker, and their reports were not kept; all its other runs passed it. In the run that did not start, a port that the lab had chosen was in use.

### No small change closes the gap at 16 validators

`perf record -g` of cff4e35 on four cores of the shared Zen 5 machine. Rows overlap, because each includes its page faults.

| Share of the samples, % | 16 validators, 28,000/s | 64 validators, 4,500/s |
| --- | --- | --- |
| Signatures of arriving batches | 18 | 17 |
| Execution | 19 | 13 |
| Block writes | 12 | 4 |
| Receiving, decompressing and relaying batches | 11 | 11 |
| HTTP and ingress workers | 10 | 7 |
| History index | 6 | 3 |
| The runtime's monitor thread | 4 | 5 |
| The kernel's allocation of pages | 25 | About 5 |

The largest cost is the first touch of memory that the host does not back: 17% for heaps that grow to their working size, and 9% for the page cache. It varied from 5 to 25% between runs.
A long-running node does not pay it, and the peer pays it too. Two changes would reduce it, and neither was built. Evicting blocks from the page cache within seconds would slow reads and sync, and
a smaller heap would cost collections for as long as the node runs. Besides page allocation, no function has over 6%.

## Version 5 without IFMA

**The goals of 2.5 times the unsigned rate and 5 times the signed one are missed at both sizes, and the unsigned peer is faster.** The harness is now kept, in `benchmarks/cometbft`.
Its first version lost the last transfers of some runs, because the garbage collector closed a finished node's connection and that node exited. That would have been counted against the peer.

Six networks ran at once on an idle 32-core Zen 3 machine, with four cores each, which changed from run to run. Marrow's load had two more cores, and CometBFT's one. The load had `--hot-ratio 0.2`.
Rounds with 5a69bec9 and b570dc26 alternated, each with its lab's default IDs and routing. Five runs of 20 s chose the starting rates. **The counted runs lasted two minutes, not ten**, and none was repeated at its rate.

| Validators | System | Highest pass in 20 s | Two minutes, in order. Rate: p99 in s, CPU in µs. Failures are bold. |
| --- | --- | --- | --- |
| 16 | Marrow, b570dc26 | 24,590 | **21,630: unfinished, 11.9**; 18,380: 4.4, 11.4; **20,210: unfinished, 12.6** |
| 16 | Marrow, 5a69bec9 | 26,810 | **23,590: unfinished, 11.2**; 20,050: 3.3, 10.6; 22,050: 2.9, 9.3 |
| 16 | Unsigned | 29,340 | **25,810: unfinished, 31.7**; 21,930: 2.8, 9.8; **24,120: 7.4, 9.4**; 20,500: 1.6, 9.6; 22,550: 5.9, 9.1; **24,800: 8.6, 9.5** |
| 16 | Signed | 11,000 | **9,680: unfinished, 43.4**; 8,220: 3.6, 28.3; **9,040: 7.7, 26.5**; 7,680: 2.4, 28.6; 8,440: 5.0, 26.6; **9,280: 9.8, 26.3** |
| 64 | Marrow, b570dc26 | 3,670 | 3,220: 5.5, 17.5; 3,540: 5.6, 15.6; **3,890: unfinished, 26.7** |
| 64 | Marrow, 5a69bec9 | 3,830 | 3,370: 4.9, 16.4; 3,700: 3.5, 14.2; 4,070: 3.4, 12.7 |
| 64 | Unsigned | 3,830 | **3,370: 6.9, 17.8**; 2,860: 3.1, 19.9; 3,140: 5.6, 18.1; 3,450: 2.9, 16.6; 3,790: 5.5, 14.8; **4,160: 6.05, 14.2** |
| 64 | Signed | 1,100 | **960: 6.6, 62.0**; 810: 3.5, 70.8; 890: 5.1, 64.8; 970: 3.0, 59.3; 1,060: 5.2, 53.3; 1,160: 5.5, 51.3 |

- Version 4 is no more than level with the unsigned peer here either, so most of the fall from a ratio of 2 is the machine, the method or the harness. Marrow's verifier lacks IFMA here. These causes were not separated.
- Version 5 passed 13 to 17% less than version 4, under a costlier load. Version 4 did not reach its limit at 64 validators, nor did the signed peer.
- The networks shared one disk and memory bus. All six failed the first run of the search, probably from the first touch of memory. That capped the search of version 4 and of variant 1, so variant 2 was chosen without a fair comparison.
- Marrow's generator, which also verifies every receipt, may have been a limit on two cores. No run was profiled.
