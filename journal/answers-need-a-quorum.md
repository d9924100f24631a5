# `stored` and `convicted` need a quorum's disks

**Problem.** A node answered once one peer had a copy. A restore of those two lost the vote, although finality survives any restore that leaves one
member of a quorum. A record check had found it by restoring seven of eight disks 0.6 s after an answer.

**Rule.** The answer waits for the same thing as a receipt: the fsyncs of two thirds of the stake. A finalized block with the vote or the penalty is such a copy.

| Option | Result |
| --- | --- |
| Wait only for the block | No messages, but every answer takes a slot or two. Under a flood a stray vote waits for minutes, and a halted network never answers. |
| The leader distributes the copy, and acknowledges for all | One Byzantine leader could acknowledge falsely. Signed acknowledgements would need a new BLS domain. |
| Copy to all validators at once | Three messages per validator for each group. In a bad release all 640 nodes have a group: 1.2 million messages by calculation, with up to 100 KB of records in a third of them. |
| Copy at once, but a burst first waits 3 slots for blocks (chosen) | A single submission takes one round trip. The bad release takes 6,357 messages with the same links and 1,692 with distinct ones, against 10,917 and 2,920 with one copy. |

**What a recipient does.** A copy used to become a stray vote of its recipient, which forwarded it and had every peer compare it. With 640 holders that is
quadratic. It is also needless, because any two quorums share an honest index. A holder now only indexes the vote, and proposes it when it leads. The block
matters, because disks that are restored one after another regain blocks but not copies.

**A wrong guess.** I first acknowledged a vote after its signature check and fsync, in place of the early acknowledgement from memory, which a power
cut defeats. With floods at all 16 nodes, each node then had 5,120 copies to verify within an eighth of a core, and an honest answer missed its slot
(`TestHalvesMeetDespiteAFloodAtEveryNode`). The recipient now logs the copy unverified, which costs one fsync, and verifies it afterwards or after a restart.

**Cost.** Without a connected quorum the answer is `not_ready`. The node still holds and forwards the input, so the penalty does not depend on the answer.
`TestStallCausesNoBroadcast` allowed fewer messages than validators, which no quorum of copies can meet. It now bounds the answer at three per validator,
and each node's later messages per slot.

**Limit.** A holder proposes at most 1,024 copies of one peer, and only indexes the rest.
