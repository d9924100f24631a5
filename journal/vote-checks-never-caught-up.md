# A peer that was behind with vote checks never caught up

**Found by** a tester's reading of [the paced vote checks](vote-checks-filled-narrow-links.md), and shown with 16 enforcers on a simulated network. Two halves beyond the quota cost no deposit within six blocks.

**Cause.** After a reconnection, a peer gets all overdue votes again, oldest first. Each step allowed as many votes as it added. Among 640 peers the steps of a block add up to 51, so a backlog of 2,048 votes delayed a new one by 40 blocks, and a steady flood kept that delay.

**Fix.** An answer within an eighth of a slot allows a request of twice the size, as it does for copies. Only a peer that is behind has votes for it.

**What failed.** Four real processes did not show the delay. Their steps can add up to over 10,000 votes per block, and the halves also meet at any peer that is up to date with both holders.

**Cost.** After a reconnection, the checks can fill the link until an answer is late.

**Test.** `TestHalvesMeetAfterAReconnectionBehindAFlood`.
