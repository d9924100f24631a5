# Requests in groups that shrink towards the seal

## Problem

With the default load, in which members use their own nodes, a transfer cost 16.5 to 17.9 µs per validator, against a limit of 4.6. The command was
`marrow-lab bench --validators 16 --members 16 --rate 20000 --duration 20s --hot-ratio 0.2`. Each node then gets about 200 requests per second, of six transfers each.

A profile of all 16 processes, with the kernel, showed that requests and not transfers were the cost. One took about 430 µs, where [8,000 per second](api-request-cost.md) take 110 µs each.
Each woke three goroutines and two threads with cold caches, and got its own signature check. The existing pacing began only at 1,024 open requests.

| µs per transfer and validator, with IFMA, on shared cores | 6412435f | With the schedule | Floor |
| --- | --- | --- | --- |
| HTTP/2, the handler and its stack | 2.5 | 1.2 | |
| Admission, with its signature checks | 0.9 | 0.3 | |
| The scheduler, the poller and their wake-ups | 1.1 | 0.8 | |
| Signatures of batches | 1.3 | 1.1 | 1.1 |
| Execution | 1.0 | 0.8 | 0.8 |
| Receiving, checking and relaying batches; the rest of the loop | 1.6 | 1.2 | 0.3 |
| Blocks on disk, and the history index | 0.8 | 0.5 | 0.4 |
| BLS, garbage collection and the rest | 1.0 | 0.9 | 0.3 |
| Sum | 10.2 | 6.8 | 2.9 |

## The rule

A transaction that arrives early in a slot waits for the seal anyway. The mempool knows when its last message for a block leaves, and derives a schedule from that:
every twentieth of a slot, then at two thirds of the remaining time, and without delay from 8 ms before that message until the seal. That is about 30 times per slot.
The API reads a connection with 16 waiting submissions at those times, and admission takes its group 3 ms later.

| Case | Why it needs an exception |
| --- | --- |
| The connection sends a response | Its client may send the next request at once. So a response ends the wait. |
| Flow control holds back a response, or the connection has had another kind of request within 500 ms | [A client with a round trip](scheduled-reads-held-back-receipts.md) would get one window or one answer per read. |
| A submission does not wait for finality | Its sender's rate would fall to ten per second. It starts a group at once. |
| A large upload, or a full group | They have nothing to gain. |

While a reader sleeps, `SO_RCVLOWAT` keeps each packet from waking the poller.

## Results

| Change | Before, µs | After, µs | How it was measured |
| --- | --- | --- | --- |
| The schedule | 8.67 | 6.18 | One pair of runs with IFMA, on six cores beside other work |
| `SO_RCVLOWAT` | 6.22, 6.41 | 7.59, 6.13 | The same; within the noise. The poller's share of the profile fell from 0.23 to 0.16 µs. |
| Both | 17.9, 17.3, 16.5 | 12.3, 12.1, 12.1 | Alternating on an idle machine without IFMA. p99 was 2.13 to 2.17 s before, and 2.13 to 2.15 s after. |

**The goal of 9 µs is missed.** The cost is 2.6 times its limit, and was 3.7 times.

## What stands in the way

| Option | Measured gain | Why it was not built |
| --- | --- | --- |
| The Go client merges concurrent calls | 12%: 6.14 to 5.41 µs with a generator that sends every 50 ms instead of every 5 | One transaction that stays pending would delay the others of its request by three slots. `SubmitStream` offers that to senders who accept it. |
| One thread per node | 14%: 6.47 to 5.56 µs with `GOMAXPROCS=1` | A node needs its second core at a peak. |
| Huge pages for the young heap | Page faults are 0.4 to 1.0 µs in a run of 20 s | They end once the heap has grown. |

The first two together would reach about 9.2 µs on the idle machine. The rest is flat: outside the signature kernels, no function has 2% of the profile.
An HTTP/2 server without a goroutine per stream would save about 0.6 of the 6.8 µs, and would be our own.
