# Version 5 beside version 4

## Problem

Most runs of version 5 were on crowded machines, where a missed deadline decides nothing. These runs alternate it with the last release, 5a69bec9, on an idle 32-core AMD EPYC virtual machine without IFMA.
Each commit used its own lab and scenario files. Each section had a new machine, so only the figures within a section compare.

## 640 validators

`marrow-lab run scenarios/640/FILE`. Every transfer got its receipt, and no safety check failed. The last column is how long the machine's cores waited for their host in both of a round's runs.

| Round | Commit | `power-cut.toml`: gap with a quorum, slots; with the outage | p50; p99, s | `failover-pairs.toml`: gap, slots | Takeover, s | p50; p99, s | Wait, core-seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 5a69bec9 | 3.77; 12.67 | 2.2; 28.3 | 3.18 | 8.4 | 2.2; 8.8 | 80 |
| 1 | c5230ec8 | 3.46; 11.02 | 2.5; 32.7 | **7.44** | **14.5** | 4.2; 22.3 | 64 |
| 2 | 5a69bec9 | 2.80; 12.07 | 2.0; 29.0 | 3.62 | 9.0 | 2.1; 7.5 | 63 |
| 2 | c5230ec8 | 3.28; 10.85 | 2.4; 30.4 | **13.73** | **29.0** | 42.7; 105.4 | 26 |
| 3 | 5a69bec9 | 3.01; 11.60 | 2.0; 25.0 | Not run, for lack of time | | | 5 |
| 3 | c5230ec8 | 2.73; 11.32 | 2.6; 34.4 | **8.47** | **28.0** | 9.3; 55.0 | 468 |

**The failures of `failover-pairs.toml` had been blamed on crowded cores, which was wrong.** Version 4 passes on the same machine, and c5230ec8 does not.
Its first long stalls began at 43.8 s, 24.2 s and 75.4 s. In the last two runs, further stalls of 5 to 8 slots followed.
Version 4 had missed both files' deadlines in single runs on a shared machine, and met them in all five runs here.
