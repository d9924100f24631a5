# A busy member's node filled its uplink

## How it showed

`scenarios/wan/25mbit.toml` had a p99 of 24.5 s against its limit of 4. [Nearly all late transfers](full-links.md#version-5-with-members-on-their-own-nodes) were those of the member with 27% of the load.

## Cause

By calculation, that node's uplink of 25 Mbit/s carried 6 Mbit/s of receipts, 10 of its own batches, and 8 as a relay of the others'. Disseminators were leaves of the trees only if all of them together were
under a fifth of the validators. Among 64, the 16 in use exceed that, so none was a leaf.

The lab's nodes also used CUBIC, while the figures from many machines were measured with BBR, which nothing selected.

## Fix

Peer connections select BBR where the kernel has it. If not all disseminators can be leaves, those are that have sent over three times their mean, and over 256 KiB per block.

| 24 validators, 12,000/s for 30 s on 25 Mbit/s, no fault; one run each on six cores | p99, s | The worst 10 s |
| --- | --- | --- |
| Before | 7.15 | 8.14 |
| BBR | 5.04 | 5.90 |
| Also the leaf | 2.99 | 3.04 |

The last row had a threshold of twice the mean. That also chose leaves by chance among equal senders. It moved `TestBurstOnFullLinksKeepsGoodputAndFinality` from a mean of 8,826/s to 8,986/s in six seeds,
but its own seed from 8,504 to 8,330, below the limit of 8,500. Three times the mean leaves such runs alone, and the busy member has four to five times. That test fails for about half of all seeds, with or without this change.

**The whole scenario still fails in two of three runs** ([performance.md](../docs/performance.md#full-links)). It now passes before and during the cut, and fails after the site's return, once with a p99 of 19 s.
That is not traced. The returning validators' downloads may fill the busy member's uplink again.

## Tests

`TestBusyDisseminatorRelaysNoBatchesAlsoAmongManySigners` and `TestPeerSocketsUseBBRWhereTheKernelHasIt`. The simulator still models CUBIC, as on a kernel without BBR.
