# Where the time goes at full size

## Questions that need many machines

One 32-core machine has run 63 validators at 12,000 transfers/s, and 640 at 500/s. It cannot answer these:

| Question | Why 32 cores cannot | The smallest cluster |
| --- | --- | --- |
| Do 160 validators with two cores and 250 Mbit/s hold 100,000/s on three sites for ten minutes, and what limits them? | They need about 100 cores for execution alone, and 1.2 TB of disk. | 160 machines with two cores, and 32 cores for the load |
| Which part of the wait grows from 63 to 1,000 validators, without a fault and while a site fails? Is it the leader, as [the model](site-failure.md) suggests? | 1,000 validators at 12,000/s need about 100 cores, and crowded cores hide the leader's queue. | 125 machines with four cores and eight validators each |
| If the first holds: do 1,000 hold 30,000/s and 100,000/s? | The same | Those 125 machines for 30,000/s |
| With half a virtual core each, 1,000 validators were starved, and collapsed in the site's failure. Which of those findings remain with a core each? | 32 cores are 30 times more crowded. | 125 machines with eight cores |
| Do larger batches, and admission that allows for a failover, bring 100,000/s within 5 s? | As in the first row | As in the first row |
| Do the rule for slow hosts and the shared redial remove the slow windows among 1,000? What do equivocators, a lossy switch, status queries, a power loss of all machines and 30,000/s add? | The simulator did not reproduce the slow leaders. Only separate machines drop unsynced writes. | 125 machines with eight cores, for three runs |
