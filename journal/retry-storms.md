# Retries under overload

With default clients, `marrow-lab bench --validators 4 --members 64 --cpus 0 --rate 100000` settled half of what it did with
`--max-attempts 1`. Each refused request came back within a second, so the offered load grew with the backlog. In a 24 s run at 79bf804,
9,971/s settled, two slots were missed, and HTTP handlers had half of a node's profile. Nearly half of that decoded and parsed requests:
after each block the pool was open, and every arrival passed the check before a worker had filled it again.

## What was built

| Change | Reason |
| --- | --- |
| The client has a budget for retries after `overloaded`: half a refused retry per success, plus 10 per second | A retry that succeeds returns its cost. Otherwise a backlog would drain at the floor once new calls end. |
| The node delays refusals beyond 1.25 per admission plus 100 per second | A client that ignores `Retry-After` still waits for its answer. The ratio exceeds 1 so that retries alone can fill the node. |
| Both use `retrybudget`, which releases all waiters at the first success after an outage | Credit for a success arrives a slot after its request, so the return would take several slots. |
| The admission queue counts against the quota in the check before decoding, which now covers small requests | See the profile above. |

The changes were not timed one by one.

Transfers per second in 30 s runs of that command with `--drain-timeout 3s`, on Zen 4 with other work on other cores. No run missed a slot, and the longest gap was 1.8 slots.

| Clients | The load may use the core next to the validators' | That core is idle |
| --- | --- | --- |
| `--max-attempts 1` | 30,502 | 37,136; 36,711; 34,102 |
| Default | 27,523 | 35,314; 34,308 |
| `--retry-interval 1s` | 19,605, with one node profiled | 36,371; 34,690; 34,213 |

In the run with 19,605, HTTP had only 22% of the profile, and the same verification code took about 50% longer. The generator, which used
nearly five cores, probably shared the physical core. That was not confirmed.

`marrow-lab run scenarios/long/overload-burst.toml --cpus 0`, one run: no slot was missed, the longest gap was 1.45 slots, 15,596/s settled during
the burst, and RSS reached 949 MiB. p99 was 8.6 s for transfers sent 3 to 6 s after the burst, 2.8 s at 9 to 12 s, and 2.4 s at 12 to 15 s.

## With the congestion windows

The same command at 9558f41. The first three columns ran four at a time on one machine, with each mode once on each of three cores. The last ran alone, where one core is nearly twice as fast.

| Clients | Round 1 | Round 2 | Round 3 | Alone |
| --- | --- | --- | --- | --- |
| `--max-attempts 1` | 37,639 | 39,429 | 50,799 | 73,687 |
| Default | 35,810 | 45,357 | 42,249 | Not run |
| `--retry-interval 1s` | 40,947 | 27,476 | 39,965 | 65,009 |

Running side by side saved time, and was a mistake: the spread exceeds the difference to be measured. By the means, default retries keep 96% and fixed ones 85%; by the medians both exceed 100%. Alone,
fixed retries keep 88%, at 4.05 instead of 3.49 µs per settled transfer. That was not profiled.

Three runs of the burst, also beside others, had gaps of 1.37, 1.22 and 3.51 slots, and the last missed a slot. In windows of 3 s, p99 was below 2.4 s from 12, 3 and 9 s after the burst.

## What failed

**A scheduling gate on socket reads.** Go has no goroutine priorities, so each API read took a permit and yielded, which let consensus run first.
No slot was missed, and the API had about a tenth of the profile. But requests then reached the quota no faster than blocks resolved them, so it refused
3% of three times the capacity. The backlog waited in front of the gate, in order of arrival and with no bound, and was admitted after its clients had
timed out: 8,777/s got a receipt without retries, and 14,317/s with them. Status requests starved too. Refusing needs the core as urgently as consensus does.

**Holding a request until there is capacity** was not built. It saves the retry, but keeps each body in memory, and keeps a client from a node that has capacity.

## Limits

Delayed refusals bound retries, not new requests. A sender that opens requests without limit still costs the HTTP work of each, and beyond
8,192 delayed refusals the oldest is answered at once. The lab's generator keeps at most 8,192 requests open.
