# The cost of submit-and-wait

The goal was 5 µs of node CPU per ingressed transfer without its signature, in requests of 10 to 50 transactions,
and 200,000 transfers/s in transactions of 1,000. The second is met. The first is nearly met at 50 and missed at 10.

Unless stated otherwise, figures are µs of CPU per transfer from profiles of
`go test ./internal/node/api -run '^$' -bench SubmitAndWait -benchtime 20x -cpu 2`, as the range of three alternating runs.
The 32-core EPYC was heavily oversubscribed (load average up to 850; the standard library took 72 to 75 µs per Ed25519 verification).

## Proofs

A path per transfer is 16 to 19 hashes, or 700 to 800 bytes of base64. A response instead has one multiproof per block:
1,000 consecutive transfers need at most two paths, and the client hashes each leaf and inner node once. The client computes the
leaves from the bytes that it sent, which also binds the proof to its own transfers. It builds a full receipt only on demand.
Paths per transfer were not built or measured.

## Waking waiters

A history lookup first indexes the new block, so waiters do not use it. One pass over the block resolves the pending table, and then
all requests wake ([api-load.md](api-load.md)). With 400,000 items, 25,000 of them pending here, a map lookup per item took 27 to 30 ms.
A bit filter in front of it takes 8 to 11 ms (`BenchmarkApplyBlock`).

## JSON

| Node without signatures (client) | 10 transactions | 50 transactions | 1 of 1,000 transfers |
| --- | --- | --- | --- |
| `encoding/json` (86b7e33) | 20.5-21.2 (18.1-21.3) | 8.6-10.5 (6.8-7.4) | 2.4-3.2 (2.9-3.1) |
| `segmentio/encoding` for submissions | 16.4-16.5 (15.2-15.8) | 6.1-7.3 (5.6-6.0) | 1.8-2.2 (1.2-1.7) |
| The same, in a second series | 14.8-15.4 | 5.5-6.5 | 1.8-2.2 |
| With pooled body buffers, in that series (3112ee1) | 14.1-14.9 | 6.2-6.5 | 2.0-2.2 |

`encoding/json` scans each base64 byte twice, and validates the cached finality proof again in each response. The replacement has no
nesting limit, so a wrapper, `internal/fastjson`, counted brackets first. Allocation was the wrong guess for the rest: the buffer pool
gained nothing beyond noise and was removed. Signatures add 5 to 8.5 µs, because a request is below the 144 at which batch verification pays.

Requests later moved to JSON v2 for strictness. With it for responses and the client too, the whole process took 41.2-42.9, 17.2-19.5 and 5.9-6.3 µs
for the three shapes, against 43.0-45.4, 18.7-19.8 and 5.2-5.9 with `fastjson`, which was therefore deleted.

## HTTP/1.1 or HTTP/2

| Whole process, both ends | 10 transactions | 50 transactions | 1 of 1,000 transfers |
| --- | --- | --- | --- |
| HTTP/1.1, a connection per waiting request | 47.0-50.5 | 26.1-27.8 | 5.8-6.2 |
| HTTP/2 without TLS | 55.5-59.5 | 24.3-28.9 | 5.7-6.7 |

The client uses HTTP/1.1 without TLS. With TLS it uses HTTP/2, to avoid a handshake per waiting request; that case was not measured.

## What remains

The figures fit about 110 µs per request plus 4 µs per transaction. The per-request part is system calls, `net/http`, goroutine
wake-ups and stack growth, and dominates below about 25 transactions. A full-duplex endpoint could remove some of it. It was not built:
at 20,000 transfers/s the load generator's requests have 100 transactions, where that part is 1 µs per transfer.

A real node is slower than the benchmark. One of 16 validators at 20,000/s spent 21 µs per ingressed transfer without signatures before the JSON change and 14 µs
after it (one profile each, of 60 to 70 samples). No function dominates; cold caches are the likely cause.
