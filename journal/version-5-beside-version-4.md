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

### After the change to registrations

`failover-pairs.toml` on another such machine, in the order of the runs. 1d295c68 has f514a5ce. All six fail, without a safety violation.

| Commit | Gap, slots | Takeover, s | p99, s | Without a receipt, of 68,000 | Wait, core-seconds |
| --- | --- | --- | --- | --- | --- |
| c5230ec8 | 25.28 | 28.8 | Infinite | 33,742 | 221 |
| 1d295c68 | 8.82 | 17.5 | 23.2 | 0 | 31 |
| c5230ec8 | 18.75 | 28.0 | Infinite | 39,209 | 191 |
| 1d295c68 | 4.03 | 12.2 | 14.3 | 0 | 48 |
| c5230ec8 | 2.72 | 10.7 | 14.6 | 0 | 16 |
| 1d295c68 | 3.96 | 11.3 | 12.9 | 0 | 20 |

The new commit did not collapse, but the two collapses also had the longest waits for the host, and the best run is the old commit's. Two of the three remaining stalls begin at 79 s, as the killed instances restart.

## Cores, and a stall that no test had found

The symmetric load is `bench --validators 4 --members 64 --hot-ratio 0.2 --duration 12s --max-attempts 1 --expect-overload --drain-timeout 5s`, with a wrapper as `--marrow` that pins each node, and the load on 16 other cores.
Version 4's lab cannot single out one node, and version 5's `bench` cannot start version 4, which refuses its genesis. So each lab has its own default IDs and routing, and the documented commands ran only for version 5.

| Load | 5a69bec9 | b25b4a83 | e057eb5a |
| --- | --- | --- | --- |
| Symmetric, one core each, 140,000/s | 107,879; 110,204; 107,681 | 124,852; 115,079; 123,435 | |
| Symmetric, four cores each, 320,000/s | 193,530; 212,391; 216,223; and beside e057eb5a 212,308; 217,288; 203,605 | **37,196; 44,131; 41,879** | 293,004; 306,283; 255,945 |
| Documented, one core, 150,000/s for 20 s | | 149,273; 147,977; 148,775 | |
| Documented, four cores, 450,000/s for 20 s, and for 12 s at e057eb5a | | **29,152; 26,020; 30,919** | 249,069; 283,630; 274,030 |
| `bench-api --rate 8000`, µs per request | 203; 180; 173 | 127; 124; 130 | |
| The others' p99 beside a flood of single transfers, s | 2.62; 2.10; 2.38 | **3.91; 5.74; 3.32** | |
| `bench --validators 64 --rate 4 --slot 500ms --duration 10s`, ms per block | 34.0; 31.8; 33.3 | 26.5; 30.2; 31.6 | |
| 16 validators at 20,000/s, µs per transfer | 12.3; 10.2; 10.0 | | 11.7; 11.7; 12.4 |

**b25b4a83 stopped finalizing after one large block.** Crowded machines never reached that size, but `--slot 7s --rate 100000` did. I first suspected a deadlock in execution, but a goroutine dump showed idle lanes.
The leader had reordered its batches after listing them for the stream, which 65b45c6a fixes. The documented four-core runs still fail the check, since over a million transfers get no receipt.
The flood's harm to other members is a regression whose cause was not traced. Version 5 accepts three times as much of it.
