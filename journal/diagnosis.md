# Saying why payments are slow

With two of four validators pausing, payments took 4.9 s and the status said "Waiting reason: none". That reason describes one instant of a stall, so it
missed everything that came and went. The only timings were debug log lines, three of five of them at collectors only.

## Recording

| Option | Outcome |
| --- | --- |
| A timestamp per step and block | Not built. Steps are skipped or repeated when a view fails, and `fsync` overlaps the rounds, so differences would not add up. |
| Collectors report each voter's delay | Not built. It needs a message, which is lost when the link is full, and trusts the collector. |
| Charge elapsed time to the phase that the engine's state implies | Chosen. One call per `advance`, no message, and the phases add up to the delay. |

The API derives warnings from these figures and exports each as a gauge. The alert rules read the gauges, so a threshold exists once.

## Who was late

The chain cannot tell: a block that waits for a paused third has all its votes. So the node also samples the failure detector while a block is overdue.

- **Blaming the leader of each failed view** gave a healthy validator 4 failed views in 8 blocks while another paused. Views now count only if less than a third was late.
- **The union of the samples** was right 23 s into a stall of half of the stake, but a browser test no longer found "50%" after two minutes. A validator must now be late in a quarter of the samples.
- **One threshold for slow payments and late stake** stayed silent when 12 of 30 validators paused for 3 s in every 4.3 s: blocks took 0.81 s at 2 s slots. The 12 did lead the
  list, with 8 to 14 late blocks against at most 3. Late stake now warns from a quarter of a slot.

Two of four validators pausing for 4 s in every 5.3 s gave 1.51 s per block, and a warning with exactly those two members.
A node probes all validators only as a leader or in a stall, so with hundreds of validators it probably undercounts the stake behind short pauses. That was not measured.

## A full link

TCP's round trips ignore paused processes, but end at a proxy. Probes cross proxies, but include the CPU's queue. The node reports the higher delay.

The first version reused the pacemaker's round trips, which omit late answers as pauses. Behind a 50 kB/s proxy nearly every answer was late, so the fullest link
had no warning: in eight parallel series of four test runs, none finished within 40 s. With each peer's latest answer, late or not, all 32 runs passed, in 1.3 to 12.7 s.
With a kernel queue of 300 ms at 3 Mbit/s, two nodes reported 199 and 218 ms, and 3 ms without it.
