# Network faults without root

## Problem

Partitions, delay and loss must work on 640 processes, which make 204,480 connections, with no
namespaces or firewall. One process may open 20,000 files, and the fork must use the unmodified `marrow`.

## Options

| Option | Result |
| --- | --- |
| One proxy process with a port per pair of nodes | Not built: it needs 408,960 ports and as many descriptors. |
| A filter on `Env.Send` inside each node | Not built. It is cheap, but heartbeats, dials and timeouts bypass it, so a cut-off peer still looks connected. It also needs a modified binary, and so a second mechanism for the fork. |
| Several proxy processes with two ports per destination | Chosen. The dialer's transport key in the plaintext hello names the source, and the second port separates the instances of a pair. A process serves about 6,000 dialers. |

The plan, random faults included, is resolved from the seed before any process starts, so only the links
that some fault will impair are proxied. A proxy holds bytes instead of dropping them, as TCP does.

Silent connections mattered: the fork scenario failed because standbys kept preferring the silent active
instances of other pairs, and so never queried each other. A proxy that closes connections would hide that.

## What failed

The estimate was that proxies add about a tenth to the cost of forming the mesh. On a saturated machine
the mesh did not form at all. The kernel shares CPU time equally among threads, so 30 proxies got a few percent of
it for the handshakes of 710 nodes. Dials timed out inside the proxies, and the redials kept the machine saturated.

All runs were on a 32-core machine that other work was also loading, once each, so the times are rough.

| Variant | Network | Result | Hellos that timed out |
| --- | --- | --- | --- |
| 2 threads per proxy | 710 nodes, 30 proxies | After 180 s the first node had 190 peers | 33,065 |
| 32 threads per proxy | 320 nodes on 8 cores | After 162 s the first node had 241 peers | 13,748 |
| 4 threads per proxy, nodes at niceness 15 | 640 nodes, 33 proxies | Full mesh and all `active` after 172 s | At most 203 |

Nodes get the lower priority only in runs with more than one proxy process: in a small scenario it
would let unrelated work on the machine delay them.
