# A read of the latest state needs a recent block

**Problem.** A node with an old last block still served balances if over a third of the stake answered that it had no later one. The argument was that
no quorum can finalize without that third. It fails when one of those keys runs on a second host beyond a partition: with stakes 20, 20, 30 and 30, the
cut-off 40% served a balance with exit code 0 over 30 s after the other side had emptied the account.

| Option | Result |
| --- | --- |
| Require an answer from every known host of each key (version 4) | It took four patches: registered addresses, recent standbys, probes of secondary instances, and restored peers. An unknown host still defeats it. |
| Count only registered incarnations | The other side replaces the registration with a majority permit, and the cut-off side never sees that block. Only the answers of half of the stake would exclude it, and a mass restart or a confirmation defeats even those. |
| Refuse whenever the last block is old (chosen) | It has no precondition about hosts, and removes 130 lines. |

**Cost.** During a stall of the whole network, every reader needs `--stale`. So does the reader of a node whose clock is over 5 slots fast, which was
already `not_ready`.

**What stays.** A node is also `behind` if a third of the stake claims three later blocks, or a proof shows one. I first meant to delete that too. But
while block time is ahead, the blocks that a node replays look recent by both their time and their arrival. The check can only add refusals.
A halted node marks its answers as disputed instead, because the fork procedure reads them.

**Test.** `TestNodeWithoutARecentBlockRefusesBalances` has the inputs of the cut-off side: half of the stake connected, and no later block.
