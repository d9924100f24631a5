# A proxy hid a dead path

## Problem

With a TCP proxy at both ends of each peer connection, dropping the flows between the proxies stopped finality for 261 s. The transport found a stall only from the kernel's retransmissions,
and the local proxy acknowledges everything. Unanswered probes marked the peers as down, but caused no dial.

## Options

| Option | Verdict |
| --- | --- |
| Close a connection whose probe is unanswered | Not built. Each pause of a process, and each partition, would end in a handshake per pair, and lose the queued messages. |
| Dial again, and replace the connection if the hello is answered | Not built. The accepting goroutine answers even if the peer's loop is only busy. |
| The same, but the acceptor answers a hello with a heartbeat on the old connection. Only if nothing arrives there within 1.25 s is it replaced. | Chosen. A busy peer costs one hello. |

The first replacement makes the node check all its connections in that way, so that idle ones are not found one by one, each in its leader's view.
If only one direction is dropped, the end that receives nothing replaces the connection.

The kernel's signal stays. It also covers connections that nobody probes, such as those of a tree within a site.

## Result

Four validators behind a mock proxy finalized two further blocks within 3.5 s of the drop, in one run. A firewall's state loss without a proxy still costs 2.8 and 3.1 s.
`TestFlowsDroppedBehindAProxyAreReplacedAfterOneUnansweredProbe` and `TestSilentPeerKeepsAWorkingConnection` test both sides.
