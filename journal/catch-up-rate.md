# Catching up from few or busy peers

## Problem and limits

| Case | Before | Limit |
| --- | --- | --- |
| A snapshot from one source | 4 MB/s from a busy one | The source's highest rate of 128 MiB/s, or the link |
| Backfill | 0.3 to 1 MB/s | The link, or a third of a core |
| 80 ms and 0.5% loss, with CUBIC | | `1448 B / 80 ms * 1.22 / sqrt(0.005)`, or 0.31 MB/s for each source |
| A pause at peak load | Never caught up | Replay needs no signature checks. One core imports a block of 280,000 transfers in 0.7 s, so four missed blocks take `4 * 0.7 / (1 - 0.35)`, or 4.3 s. |
| `long/erased-stake.toml` | 23.5 to 29 s without a block | A snapshot of 21 MB and 21 blocks of 0.8 MB, at 2.95 MB/s: 12.8 s, and about 1 s to restart and to vote |

All runs below used real processes and a build that logged each second's responses and refusals. Unless a row says otherwise, each is one run on cores that other work shared.

## Causes

**The wrong guess** was that a source serves one piece at a time. It does, and still delivers 80 MB/s. Concurrent serving was not built.

1. **A window of 8 MiB met a queue of 16 requests.** The window ignored the wait at the source, so it grew to its maximum, and the source refused the rest. Over half of the requests of a snapshot were refused,
   and three quarters of those of a replay. Each refusal backed off, up to a slot, and the ordered writes waited for the unluckiest part. An idle source gave 7 MB/s.
2. **A source that had refused once got no further request,** unless all others had 256 KiB pending. On a narrow link that is the whole window, and only a response cleared the record.
3. **A stall made the sources slow.** They refused clients, counted as overloaded, and halved their rate to 512 KB/s, although those clients waited for the download.
4. **Backfill was serial:** one range, four pieces at a time, then the write, then a pause.
5. **A node that was behind did the work of both paths.** It checked the signatures of live batches, and then imported their blocks without needing that. It also streamed blocks that replay was importing.
   Its store of live batches dropped the oldest, which it needed first, and never released those that it had used.
6. An erased node copied old IDs during its replay, and never asked a source that had connected after its first probe.

## Results

| Change | Case | Before | After |
| --- | --- | --- | --- |
| A source queues 256 pieces, and a wait of over 1/16 slot there counts against the window | A snapshot from one source, loopback | 82 MiB in 12.1 s | 132 MiB in 1.6 s, with no refusal |
| Also: backfill has no limit of its own, and requests the next range at once | 24 MB, loopback | 4.4 s | 1.8 s |
| | The same at 100 Mbit/s, whose limit is 2.0 s | 6.9 s | 2.8 s |
| | Six sources at 80 ms and 0.5% loss, whose limit is 1.9 MB/s | 0.3 MB/s | About 1.0 MB/s |
| | A snapshot of 13 to 14 MiB from those | 8.8 s | 7.7 s |
| Also causes 2 and 3, and two blocks in flight | `long/erased-stake.toml` | 23.5 s | 19.0 and 26.8 s |
| Also cause 6, and a queue of 80 ms instead of 20 while no quorum votes | The same | | 17.0 and 16.2 s |
| Also cause 5 | A node with one core and two sources, paused for 8 s at 140,000/s; exclusive cores, alternately | 18.6 and 13.5 s | 6.3, 6.2 and 6.3 s |

The pause was not run without cause 5, so its gain alone is unknown. The clients' p99 after that pause was 2.67 and 2.83 s before, and 2.65 and 2.58 s after.

Later runs had 5 to 12 runnable threads per core, and decide no timing. `long/erased-stake.toml` stalled for 21.2 s and 18.7 s, and the first run left 0.5% of its transfers without a receipt.
A shorter variant with 28 blocks after the snapshot stalled for 18.3 s on four exclusive cores.
The backfill at 100 Mbit/s took 18.8, 10.8 and 23.8 s before, and 14.0, 22.8 and 5.0 s after. **No run of that scenario has met its deadline of 16 s with its full load.**

The sources' p99 was 2.05 s before and 2.04 s after in the backfill at 100 Mbit/s, and 2.43 s both times with six distant sources.
Backfill has its own origin in the resolver, so a node that falls behind gets half of the window at once.

The run of 26.8 s had three of four sources. One of them stayed at its lowest rate, because half of the peers that it probed had full links of their own.

## Not kept, or not built

| Option | Result |
| --- | --- |
| A target queue of 200 ms instead of 62 while a node does not vote yet | No visible gain in two short runs against one. The full scenario stalled for 17.9 and 19.5 s on crowded cores. |
| A window for each source | Not built. The one window already follows the median response, and requests go to the source with the fewest pending bytes. |
| Several connections to one distant source, or BBR for the node's sockets | Not built. With CUBIC, one source at 80 ms and 0.5% loss cannot keep up with over about 3,000 transfers/s. |
| Verifying live batches again as soon as no download runs | Not built. Downloads pause between ranges. The proven height does not. |

## Tests

`TestSyncUsesABusySourceFullyWithoutRefusals` and `TestSyncReturnsToASourceThatHasRefused` reproduce causes 1 and 2 on a simulated network. `TestErasedStakeRecoversWithinTwiceItsDownloadTime` only
guards the result: at its 2.9 Mbit/s the lowest serving rate already fills the links, and it took 9.5 s before and 10.2 s after, against a limit of 8 s.

With the changes, `TestWAN/40mbit` with 24 validators caught up in 14.5 s, at a p99 of 2.39 s. `TestRandomFaults` passed 1,500, 1,000 and 600 seeds on three successive builds,
and the sparse and the resource variant 60 each.

## 100 million accounts

One validator, the load of 100,000 transfers/s and an erased observer shared six reserved cores of a busy machine, with their data on a tmpfs.

| The observer starts after | Result of one run |
| --- | --- |
| 400 s | It downloaded and installed a snapshot of 1,048 MiB in 15.4 s. The run did not record its height afterwards. |
| 200 s | It fetched no snapshot, and replayed. It stood still for 20 s at height 32, and then gained only 0.4 blocks per second on the chain. **After 132 s it was still 40 blocks behind.** |

So the download is fixed, but a complete catch-up at that rate is not shown. Whether the six cores or the single source limited the replay was not examined.

## Not run

350,000 transfers/s with a single source did not fit on the shared machine.
