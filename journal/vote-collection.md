# Collecting votes from 640 validators

## Problem

With 640 validators on 40 four-core machines at 4,000 transfers/s, p99 was 2,358 to 2,401 ms against a target of
2,400 and a floor of 1,980. The debug log (`block progress`) gave the typical time after the slot's end:

| Step | Empty blocks | 4,000/s |
| --- | --- | --- |
| Proposed | 1 ms | 20 ms |
| Executed by two thirds of the validators | 20 ms | 75 ms |
| permit(J) | 40 ms | 115 ms |
| certificate(J) and permit(F) | 95 ms | 195 ms |
| certificate(F) | 135 ms | 275 ms |
| Final on two thirds of the validators | 180 ms | 325 ms |

Each vote round took 80 ms, but one validator's part is about 4 ms of pairings and signing plus an fsync. The rest is
the leader's 640 sends and receives, and 16 validators on each machine doing their part at the same instant. With
deposits spread over 100x, the 150 largest validators are a quorum, so three quarters of that work delays the
votes that count.

## Choice

The leader sends each permit at once to the largest live validators that hold four fifths of the stake, and to the
rest an eighth of a slot later. Those still verify and execute the block, get the finality proof without delay, and
vote late. The next block records their votes, so rewards do not change. If fewer than four fifths are live, everyone is
asked at once. If over 13% of the stake dies between the last probe and a vote round, that round waits 250 ms.

Leaders switched every 16 s during one load:

| | p50 (ms) | p99 (ms) |
| --- | --- | --- |
| Everyone at once | 1,343, 1,358, 1,370 | 2,298, 2,341, 2,345 |
| Smallest fifth of the stake later | 1,289, 1,280, 1,307 | 2,236, 2,257, 2,254 |

CPU per validator did not change. With one validator per machine the gain should be smaller, since only the
leader's share remains. That was not measured.

## A collector at each site

On three sites with an 80 ms round trip, the proposal and three rounds through the leader cross the wide-area network seven times: 280 ms. A round needs
only one crossing if each site aggregates for itself. Anyone may aggregate, so safety is unaffected.

| Option | Verdict |
| --- | --- |
| Seal before the slot ends | No gain. A transfer waits for the next seal whatever its phase. |
| Vote for F without its permit | Not built. It is counterexample 2 of [permits-and-recovery.md](permits-and-recovery.md). |
| The next four leaders also collect | Not built. One block in three would leave some site without a collector, and those blocks decide p99. |
| The leader names the largest healthy validator of each other site, found from round trips | Chosen. One site has no further collector, and so no further message. |

In the simulator (48 validators, 300 transfers/s, 0.5% loss, three seeds), p99 without a fault fell from 2.347, 2.373 and 2.363 s to 2.267, 2.267 and
2.265 s. A view now also survives a leader that fails after its proposal. Each validator sends three copies of each reply, and skips the verification of
the second and third copy of a permit. Collectors form different certificates, so the late votes now include the signers of the leader's own. Otherwise
a voter could be in neither, and lose its reward.

## A failure between the probes and the votes

On 160 real validators, the block in which a site failed was 0.5 s late, for a cut, slow disks and slow links alike. That is twice the deferral: the four
fifths included the failed site in both vote rounds. Asking the permit's signers too would fix it, but two thirds of the small validators sign every
permit, so most of the saving would go. A collector now counts only validators whose approval has arrived, 40 ms after permit(J) and at once for permit(F), and asks
as many more as that takes. A script with 28% of the stake paused at the seal finalizes within 125 ms.

A minimum round trip that never rose hid the sites in a run whose delays began after the nodes had connected. Three samples in a row that agree now replace it.

## Not done

Signing before the fsync completes would save about 1 ms per round. It would also create signatures that the disk
does not yet account for, so the signer keeps the simple order.
