# Exit code 1 for a settled transfer on a lagging node

**Found by** an independent test of the clients.

**How it showed.** For 13 s after a partition, a node does not know that it is behind. A repeated `transfer` with a new key, and a repeated `return`, then exited with 1.
So did `receipt`, `tx submit` and `pay` for a new member or account.

**Cause.** The checks before sending took one node's member list, and its status `unknown`, as current.

**Fix.** `confirmRefusal` waits for a proven block of the present slot, on any node, and repeats the check there. Without such a block the exit code is 3.
A generated ID needs no wait. The JavaScript example already reports every refusal as unknown. A dishonest node can still omit a member, account or key from the list.

**Cost.** Such a refusal takes up to one slot longer, and three more if the first node lags. While finality is stalled it is a timeout. Commands that pass their checks make no further request.

**Test.** `TestLaggingNodeDeniesNoSettledTransfer`, `TestRefusalWithoutACurrentBlockIsUnknown`. The first version of the fix let the repeated check keep a proposal
whose proof had failed: `TestRepeatedCheckSignsNoUnprovenProposal`.
