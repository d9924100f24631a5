# A peak left the slower validators behind

## How it showed

Runs with 640 validators found it: after a burst, 10 to 14% of the stake was far behind, a site with 28% failed, and finality stopped for 17 to 31 s.
The case `peak-then-outage-stops-finality` shows it with 20 validators. Every limit followed the time to finality or a quorum's reports, which the fastest two thirds decide.

## The budget

Each leader limits its block by the heights in the answers to its probes. [overload.md](../docs/overload.md#the-bound-on-lag) has the rule.

| Question | Choice | Why |
| --- | --- | --- |
| The signal | Heights in presences | Leaders probe all validators anyway, and 6412435f answers too. No message or rule changed. |
| Who decides | The leader | Only it is connected to all. An ingress node sees a sample, and those that saw no lag would take the others' share. |
| The controller's state | The sizes of the last blocks | The leader changes with each block, and all know those sizes. |
| Growth | At most threefold | Lag shows only after a block. Without this, the first block of a burst alone was several slots of a slow validator's work. |
| The steepest cut | To 0.3 of the largest recent block | Validators, also of 6412435f, replace a leader that orders less than a quarter. |

Order reports were not used, because they list the batches that a validator holds, and not those that it has verified.

## Both sides of the trade-off

The strict bound waits for any validator, and has a floor of 5,000 transfers/s. It is the commit "Try a bound on lag that tolerates no validator". The chosen one tolerates a 32nd of the stake, with a floor of 12,000.

Ten simulated validators got eight times the floor for 24 slots, and then 30 to 33% of the stake failed. Sizes were a 32nd of the real ones, and the rates are scaled back.
Each cell has thousands of transfers per second, the highest lag in blocks, and the longest gap in seconds.

| Validators | No bound | Strict | Chosen |
| --- | --- | --- | --- |
| Equal | 92; 1; 2.0 | 93; 1; 2.0 | 92; 1; 2.0 |
| 30% carry about 20,000/s | 95; 22; **22.5** | 19; 2; 2.1 | 19; 4; 3.0 |
| 30% carry about the floor or less | 96; 23; **52.1** | 5; 7; 2.4 | 12; **17**; 2.0 |
| 2% carry about 20,000/s, and the quorum needs them | 98; 22; **34.5** | 50; 6; 2.0 | 98; 15; **25.9** |
| 2% lie | 97; 1; 2.0 | **5**; 1; 2.0 | 97; 1; 2.0 |
| 30% lie | 87; 1; 2.0 | **5**; 1; 2.0 | 13; 1; 2.0 |

Among 640 validators one is nearly always restarting, so the strict bound would hold the network near its floor. The chosen one fails only if over 30% of the stake is lost as well, or for machines below the floor.
`TestSmallSlowValidatorStaysNearTheTip` is the expected failure for that.

## Real processes

[performance.md](../docs/performance.md#overload) has three runs of the case. The gap fell from 12 to 31 s to at most 3.2 s, and the peak rate from 60,000 to about 21,000 per second.
Blocks oscillate between the floor and 35,000 per second, with a period of about ten. A smaller cut after one block of lag may gain a part of that, and was not tried.

A copy of the case for eight cores has nine slow validators on one core. Its gap was 18.7 s at 6412435f, and 3.1 s with the bound, at 29,000 per second. With six slow validators, 6412435f passed there, because replay checks no signatures.

The cost on equal machines was measured only in the simulator.

## What failed

- **The limit at the leader alone.** Ingress nodes went on admitting what the last large block had delivered, and three blocks of batches waited. After two blocks, their senders took them for lost and sent them again.
  Blocks of 4.7 MB then had 8,500 new transfers. Now a block at its budget does not count as a miss, and the limit on pending bytes follows the budget within the slot.
- **Ignoring validators that had not answered yet.** A narrow link delays the answers too, so blocks tripled twice. Now they hold the size.
- **Turns by batch.** A faulty disseminator's batches of 1 MiB would take a small budget whole. Turns are now by bytes, and each sender keeps a share of the floor.

- **Cutting blocks to 15/16 for validators that return.** The cut left batches waiting, which counted as a reached budget, and the next cuts were to 3/4. So any catch-up took the network to the floor.
  With 100 million accounts at 30,000/s, a returning site did that for 20 s and an erased validator for two minutes, and 13% of the run's transfers got no receipt. 6412435f had settled all.
  Now such validators only slow the growth. The price: one that cannot catch up beside a steady load stays behind, as if it were down. `TestReturnFromAnOutageKeepsASteadyRate` settled 69% before.

## Tests

`TestOutageAfterAPeakDoesNotStopFinality` has slow cores and narrow links. `TestFalseClaimsOfLagLeaveTheFloor` and `TestLagOfTheToleratedStakeOrAnOutageCostsNoRate` cover the other side.

`TestRandomUnequalHosts` runs the random faults with unequal cores and links, and a low floor. It is a mode of its own, so other seeds keep their draws. Its first 300 seeds passed.

With every other validator at 6412435f, the eight-core copy kept settling, but old leaders ordered the whole backlog. The slow validators lacked up to seven blocks, and the gap was 9.8 s, in one run on crowded cores.
