# Protocol versions

Released headers had no version, and their hashes must not change.

| Problem | Rejected | Chosen |
| --- | --- | --- |
| A decoder must tell the layouts apart in every file and message that holds a header. | A version in each container: every format would need a migration. | A leading version byte. A version 1 header starts with the high byte of its height, which is zero. |
| Who selects a block's version? | The leader, within bounds: it could hold the chain at old rules. | The parent state. A streamed block is always executed at that version. Only a whole block with a permit or certificate is replayed as version 1, and only on a version 1 parent. |
| How do validators signal? | A field of the leader's header: a validator with 0.01% of the stake leads once in 10,000 blocks. A field of votes: they would not aggregate. A proposal: it says nothing about what is running. | An operation that the node signs with its transport key. |
| How much support? | Two thirds: one restart after the switch would halt the network. | Five sixths, which leaves a sixth of the stake as margin. |
| What does an outdated node do? | Keep serving: its answers would be stale, and `halted` means a fork. | It exits with the reason. Peers skip a disconnected leader at once, and clients fail over. |

The first run of `TestRollingUpgrade` found that two releases could not connect: the TLS transcript encoded the peer's hello with the
local version range. Tests with one build cannot see that, so this test builds a second program with `go build -overlay`.

## Version 3

Its peer protocol is incompatible, so all nodes restart together. Waiting for signals would leave the known faults open while a sixth of the stake
is offline, and every command would need both forms of an approval. New blocks therefore have version 3 at once, as after version 1. Replay must not depend on
`MinLiveProtocolVersion`, so the version that a validator supports without a signal became a field of the rules.

A field that the old version does not encode must stay zero until the switch. Otherwise a node that replayed and one that restored a snapshot
compute different roots in the first new block; the test fixture's `upgradeVersion` compares both. 200 random governance chains of 60 version 2 blocks gave the same
state roots in this code and in 469af79. A test pins eight of them.

## Two releases of one version

The congestion windows added a field to the forwarded message, and two message kinds. No rule of validity changed, so the version stayed 3, and the release connected to
bd64f84. Each then disconnected the other for an invalid message. In a rolling upgrade of four validators, 2 of 16 payment files timed out: those sent to the only node of its release.

| Option | Verdict |
| --- | --- |
| Refuse the connection, and restart all nodes together | It breaks the promise that releases of one version work together. |
| Send the new messages as existing kinds | It hides their meaning, and changes their priority. |
| Negotiate the count of kinds in ALPN, and put the flag in the timeout's lowest bit | Chosen. The same upgrade settles 16 of 16 in at most 2.7 s, and logs no warning. |

Not measured: a mixed network under load, where batches of the other release are fetched uncompressed and old witnesses confirm nothing. A relayed envelope can still carry a new kind to
an old node, which then reconnects to its sender.

## From version 3 to 4

Seven validators of commit 3c61a0d were upgraded one after another under 4,000 transfers/s from that release's load generator, with IDs already forgotten. Version 4 began
after the sixth, and the seventh exited and was upgraded. All 2,240,000 transfers settled once, and no slot was missed. That release's CLI then paid a pacs.008 with details,
and verified receipts. For that the state's manifest names the version of its layout, 3: the CLI decodes it, and refuses a higher one.
