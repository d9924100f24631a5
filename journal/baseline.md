# Baseline

The tag `baseline` is commit `0af2854`, the first one shown to finalize every slot in both two-minute runs below.
No earlier commit was run at full length on a quiet machine. It precedes the independent checker, so its runs checked
receipts and final balances only.

    marrow-lab bench --validators 640 --rate 500 --duration 2m
    marrow-lab bench --validators 64 --rate 4000 --duration 2m

The machine was an otherwise idle 32-vCPU AMD EPYC virtual machine (family 25, Zen 3, no AVX-512) on a shared host.
Each row is one run, and none missed a slot. CPU time and memory are per validator.

| Validators, rate, duration | Commit | p50, ms | p99, ms | CPU per transfer, µs | Peak RSS, MB | `stdlib_verify_us` |
| --- | --- | --- | --- | --- | --- | --- |
| 640, 500/s, 2 min | `baseline` | 2,103 | 4,200 | 66.1 | 88 | 87.1 |
| 640, 500/s, 30 s | `baseline` | 2,237 | 3,295 | 73.0 | 82 | 86.7 |
| 640, 500/s, 2 min | `ffe1f80` | 1,527 | 2,566 | 47.4 | 78 | 79.7 |
| 64, 4,000/s, 2 min | `baseline` | 1,153 | 2,132 | 22.8 | 133 | 86.2 |
| 64, 4,000/s, 2 min | `ffe1f80` | 1,121 | 2,100 | 15.5 | 152 | 75.7 |

The 640 validators used 21 of the 32 cores at `baseline`, and 15 at `ffe1f80`. The baseline took 43 and 46 s to start them.
[cpu-per-transfer.md](cpu-per-transfer.md) has the changes in between, and the baseline's figures with 16 validators.
