# A vote for a certified link stayed on one node

**Found by** an independent test of slashing.

**How it showed.** One half of a double vote was for a real link, whose block did not record it. A node answered `stored` and told nobody. The offender was paid out if that node
then stopped, or if the other half had been compared earlier and waited behind a flood.

**Cause.** A vote for a link with a permit was never a stray vote, and a permit that arrived later ended the forwarding of every vote for its link.

**Fix.** A client's vote that adds a signer waits for a block whatever its link. A permit, or pooled evidence, no longer dequeues it. Late votes from peers are still not forwarded,
because every view has some. Instead, each vote that a node verifies for the slasher is also compared with the earlier vote checks of its peers.

**Cost.** A block can record a correct late vote that a client shows.

**Tests.** `TestShownVoteForALinkWithAPermitIsRecorded`, `TestVoteInAConsensusMessageMeetsAnEarlierVoteCheck`.
