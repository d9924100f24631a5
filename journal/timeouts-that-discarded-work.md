# Timeouts discarded work that could not have finished

## A sole validator halted after a pause

A tester's case, `sole-validator-halts-after-a-pause`, found it. The validator's own timeout certificate waited for its verification, and was dropped after three slots. The tally emits a certificate only once, and no peer had a copy.

A proof no longer expires while its verification runs, and the own timeout certificate never does. `TestSoleValidatorResumesAfterSlowJobs` shows it. Random pauses in the simulator did not, because a paused process gets its finished jobs first.

## Slow disks on all validators

A tester saw a gap of 20 s with an fsync of 1.5 s. A block then needs six writes in a row, but the limits grew only by half for each failed view.

A validator whose last signature took over a quarter of a slot now allows two such waits for a step, and six for a view. It uses no early reason. A few slow disks change nothing, since a quorum times out without them.
In `TestSlowDisksOnAllValidatorsLoseNoView`, the longest gap fell from 13.3 to 9.2 s, which is the time of the writes, and no view fails. The rule also fixed `TestFalseSkipClaimDoesNotDelayTheFirstSlowBlock`, which was an expected failure.
The cost is that a leader which answers probes and withholds its block takes longer to replace while a quorum needs slow disks.

## A short halt prolonged later views

Random seeds found it. A view change that waited for a restart counted as a measurement of a slow network. Now it does not if a validator that was disconnected during it has returned, unless the network is congested.
A count of the stopped stake would not do, because faulty validators can withhold their timeouts and so make the quorum need a small one.

`TestShortHaltDoesNotProlongTheNextView` was the expected failure. It only let a slot pass, which no rule can tell from a slow network, so its failure detector now shows the restart.
