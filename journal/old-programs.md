# How far back programs are supported

**Problem.** Peers negotiated features in four ways: the hello's version range, an ALPN suffix, a nonce's parity and two fields of `Rules`. Three of them
served bd64f84 and 3c61a0d, which are two releases old. The policy is now: stored data always opens, and programs get one release of overlap.

The constraint: 5a69bec9 runs chains of protocol version 3, and opens homes of versions 1 and 2. So "a chain of version 3" does not imply "an old program".

| Option | Verdict |
| --- | --- |
| Raise `MinLiveProtocolVersion` to 4 | Rejected, from reading the code. On a chain that still has version 3, this release would propose and execute version 4 while 5a69bec9 expects 3. The two would connect, and neither would approve the other's blocks, so a rolling upgrade would stop finality at a third of the stake. It would also skip the wait before the signal for version 4, in which a pruned validator reads its IDs back. Little would go: replay needs every rule of version 3 anyway. |
| The same, and refuse to start on a chain below version 4 | Rejected. Homes of three released formats would then need the previous program to open. |
| Keep version 3 live, and raise only the version that a peer must support | Chosen: `MinPeerProtocolVersion`. The hello refuses 3c61a0d with a message, before any frame. |

**Deleted.** It is small: the product is 21 lines shorter.

| Code | Why 5a69bec9 does not need it |
| --- | --- |
| `Rules.RelaysLaterKinds`, `Kind.IsRelayableUnder`, and the rules in `peers.Table` and the relay | It decodes every such envelope. As a relay on a chain of version 3 it drops them without closing the connection, and a relay may always drop. |
| `Rules.HasReplyFlags` and `Nonce.AcceptsFlags` | All its nonces are even, so it always got the flags. |
| The ALPN name without a count, and three lower counts | It offers its own count. |
| Later: the client's fallbacks for a 404 of a balance proof or an excerpt | Its handlers serve both in every protocol version, and answer 404 only for genesis or a height that the node lacks. |

`TestVersion3NetworkUpgradesThroughThePreviousRelease` takes four validators from 3c61a0d to version 5 with the real programs. The golden homes of versions 1 to 3 test the restart of all nodes together.

**What remains.**

| Code | Reason | It can go when |
| --- | --- | --- |
| Version 3 as a live version | See the first option. | A release decides to migrate such chains without signals, and refuses 5a69bec9 as a peer. |
| Even nonces, `ReplyFlags` as an optional part, `consensus/recovery`, the ALPN count, the backlog flag in a timeout's lowest bit, the header of a copy request | They are the wire format of 5a69bec9. | `MinPeerProtocolVersion` is 5. `recovery` also needs `MinLiveProtocolVersion` 5. |
| The client's check of the network by a status request | Without it, an answer that lacks `Marrow-Genesis-Hash`, as behind a proxy that drops the header, would be unchecked or refused. | Never |
| `client_too_old` | It is one comparison, and clients of 5a69bec9 need it at version 5. | Never |
| `payment/legacy`, `keys combine --sorted`, `MatchesEarlierEncoding` | They recognize what old programs have signed. That is stored data, and without them a file could be paid twice. | Never |
| Old rules, and the decoders of old files, receipts and evidence | Stored data | Never |
