# Ingress: cost per transfer, and more cores

One node should take as many transfers as its cores can check. The figures are single runs on a shared virtual machine,
whose host took up to 28% of the CPU time.

## What the limit was

The first guess was the pacing of the keeper's attestation. It was wrong. The limit was a constant: one member's share of the
requests in progress ended at about 20,000 transfers/s, whatever the node's cores. Behind it were the 32 MiB of pending
transactions, and then the event loop, where `mempool.Add` took 2.7 µs per transfer. Garbage collection took 17%.

| Change | Reason |
| --- | --- |
| The limits of work in progress grow with the cores. | They bound a queue's delay, which falls with the cores. |
| The pending limit follows what blocks take, up to 192 MiB. | A fixed high limit would be a long queue on a slow network. |
| Workers prepare the mempool's entries, and do not wait for the loop. | Admission had been sequential rounds. |
| A bundle grows to a batch, and 512 KiB are forwarded at once. | The loop pays per bundle. |
| `idtable` replaces the maps of pending IDs. | Cache misses were most of their cost. |

With two validators on three and two cores and 120,000/s offered, 47,800/s settled before, at 28 to 30 µs per transfer. Afterwards
all settled, at 18.4 and 12.5 µs, with a p99 of 3.19 s. The new ceiling was not found.

## The table

`go test ./internal/base/idtable -bench Slot` adds a slot's IDs and searches a block of 400,000 for them. Times are in ms, on busy cores.

| Pending IDs | Map with a filter | Table | Table with a filter |
| --- | --- | --- | --- |
| 1,000 | 2.7 to 3.3 | 13 to 15 | 3.8 |
| 25,000 | 8 to 10 | 16 to 17 | 10 |
| 400,000 | 263 to 347 | 113 to 177 | Not used |

The first version had no filter, and so was slower on every node but the busiest.

## A small load from many members

At 4,000/s from 640 members on 16 validators, the busiest node took 56 µs per transfer, against a mean of 22. The profile shows no
cost per member. That node serves about 200 small requests/s, each with cold caches: 330 µs of HTTP, 100 µs for a lone
signature check and 60 µs of admission. That is a fifth of a core in all, and it falls per transfer as the load grows. Nothing was changed.

## Three wrong answers

- `TestOneResponseProvesOldAndNewOutcomes` failed 3 times in about 1,500 runs on overloaded cores. A full queue of finalized blocks dropped
  the latest block, so nothing told the waiters until another block arrived. It now drops the oldest, and the gap shows at once.
- A multiproof covered the found outcomes of a transaction that was refused for another of its IDs. The client then could not verify
  the response's other transactions. A refused transaction now contributes no item.
- A lookup could return a receipt above its own height. Peers were suspected, but the cause was the later search of the archive.

## Fewer allocations and larger groups

`marrow-lab bench --hot-ratio 0.2 --members 640 --validators 2 --stakes 2,1 --load-nodes 1 --cores-per-node 2,5 --rate 100000` on a Xeon with IFMA. The ingress node took 10.1, 10.7 and 10.9 µs
per transfer more than the other at 08817e49, and 9.8, 8.9 and 9.3 µs at ea875ac4, alternately. The changes were not timed one by one. The sizes are from the heap profile before them, of 3.7 kB per transfer.

| Change | Bytes per transfer that were allocated there |
| --- | --- |
| A forwarded message is built in a reused buffer, and encoded at its size | 660 |
| Request bodies use pooled buffers | 490 |
| A batch is compressed in a reused buffer | 160 |
| `CheckTransaction` no longer moves its argument to the heap | 115 |
| Groups of up to 4,096 transfers, and only 20 per slot until its last quarter | None. Each equation with 640 keys costs 2 ms. |

What remains is flat, in µs per own transfer: HTTP, base64 and the answer 2.6; the pool and forwarding 1.6; compression and hashing of the batch 1.0; admission 0.9; garbage collection 0.7; small equations 0.7.
A SIMD decoder for base64 would save about 0.2, and was left out because it is assembly on untrusted input.

**One ingress node ends at about 200,000/s on five cores.** It held 150,000/s at 2.3 cores. At 200,000/s it settled four blocks of up to 438,000 transfers, then finalized a second or more after the other
validator, which was a quorum alone, and never recovered: 128,908/s. The cause was not traced. Its event loop takes 3.7 µs per own transfer, of which 1.2 is the batch's compression, hash and signature,
so moving those to a lane is the next step. With 12 cores, that node and the load generator leave no way to reach the limit of a four-core validator.
