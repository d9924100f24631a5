# Peer mesh

## Problem

640 processes on one host make 204,480 connections. The mesh must start without a handshake storm, idle cheaply,
and work within about 2 s after a partition heals, while 200 dead peers cost little.

All figures are from a 32-core AMD EPYC host that ran other builds and tests at the same time; runs vary up to 2x.
Multi-process figures come from an uncommitted driver that ran one `Mesh` per process with `GOMAXPROCS=1`.

## Data path

`go test -run '^$' -bench . -cpu 1 ./internal/node/p2p`: 640 peers, both ends on one core, three alternating runs,
one change at a time.

| Choice | Metric | Chosen | Alternative |
| --- | --- | --- | --- |
| 2 KiB TLS records, not 16 KiB | Heap and stack per idle end after 64 KiB messages | 18.2 KB | 35.3 KB |
| | Delivery of a 64 KiB broadcast | 152 to 180 ms | 159 to 188 ms |
| Non-blocking write inside `Send`, not a goroutine per send | Delivery of a 300 B broadcast | 20.3 to 22.9 ms | 23.2 to 24.4 ms |
| | The caller's time in `Send` | 10.8 to 12.2 ms | 1.0 to 1.1 ms |
| X25519, not X25519 with ML-KEM | 640 connects | 1.00 to 1.19 s | 1.14 to 1.32 s |
| `RawSyscall`, not `Syscall` | Delivery of a 300 B broadcast | 20.3 to 22.9 ms | 19.7 to 22.3 ms |

The inline write gains little time, but a broadcast leaves in call order. `RawSyscall` showed no gain. It remains
so that the scheduler cannot reassign the only processor during a write; that case was not measured.

## Cold start

A plaintext hello precedes TLS, so a dial to an instance that is already connected costs no public-key operation.
A digest of both hellos is the ALPN protocol name, which authenticates them.

The first pacing (e3d0aeb) allowed 32 dials at once, and stopped counting a dial after 100 ms without a hello or 2 s
in TLS, so that silent peers could not delay the others. The wrong guess was that this limits concurrency under
overload: there every dial is slow, so none counts. Both periods now grow with the measured hello latency.

| 640 processes, alternating runs | Full mesh after | CPU | Surplus TLS handshakes | Disconnects | RSS |
| --- | --- | --- | --- | --- | --- |
| Adaptive | 31 s | 612 s | 1.4% | 2 | 12.8 GiB |
| Fixed | 34 s | 709 s | 13% | 226 | 14.9 GiB |
| Adaptive | 40 s | 667 s | 1.3% | 0 | 12.8 GiB |
| Fixed | 91% after 70 s | 847 s | 18% | 6,613 | 14.6 GiB |

Earlier runs with fixed pacing took 22, 28 and 42 s. They exposed two more faults. Starved processes missed the
deadline between two reads of one hello (32,574 warnings in a run), so it is now one read. Connections accepted
before the first directory were refused (85), so accepting now starts with that directory.

A restarted process reached its 639 peers in 0.56 to 0.99 s, with 0.59 to 0.77 s of its CPU (three runs, fixed pacing).

## Heartbeats

With independent jitter per connection (99d6693), 640 idle processes used 6.1 cores in one run: about 150 µs per
heartbeat, each of which wakes a process. Now the receiver's instance ID selects a 200 ms wall-clock phase, so its
heartbeats arrive together: 2.3 and 2.8 cores in two runs.

## Partitions

- `TCP_RTO_MAX_MS` (Linux 6.15) caps the retransmission interval at 1 s, so `TCP_USER_TIMEOUT` can be 20 s.
  Older kernels get a 4 s user timeout and redial instead.
- After three attempts, a process probes at most 20 addresses per second in total. One successful probe lifts that limit
  for 3 s. With 200 dead peers, 440 processes made 8,800 dials/s and used 4.7 to 6.7 cores, heartbeats included.
  The trade-off: if one link heals while both of its ends also probe 200 dead peers, the redial can take 10 s.
  The limit has since become 5 per second ([mass-restart.md](mass-restart.md)), which makes that 40 s.

64 processes in two network namespaces, each sending to all every 100 ms, with packets between the halves silently dropped:

| Time until every pair delivers again | With `TCP_RTO_MAX_MS` (two runs) | Without (one run) |
| --- | --- | --- |
| After a 7 s partition | 0.91 and 0.98 s, no disconnect | 0.47 s |
| After a 45 s partition | 1.07 s | 1.09 s |

Pausing one process for 6 s caused no disconnect in any run.

## A firewall that loses its state

The 20 s user timeout that makes a partition cheap to heal made this fault expensive: established connections were dropped silently, new ones
worked, and finality stopped for 21 s (four validators, 2 s slots).

| Option | Next block after | Cost |
| --- | --- | --- |
| Wait for the user timeout (c1218f3) | 21 s | |
| A 4 s user timeout (not built) | | Every partition over 4 s ends in a handshake per pair: 86,000 when 30% of 640 return. |
| Dial again while the kernel retransmits, and replace the connection only if it is still stalled 1.25 s after the peer has answered (4164e4a) | 2.7 and 3.1 s | One `TCP_INFO` call per 0.4 s for each connection with data in flight |

One confirmed stall sends a heartbeat on every connection. Otherwise each new leader would discover its own dead connections in its own view.

The first version counted two retransmissions as a stall. With 10 Mbit/s links it replaced connections that were only congested. A stall now also needs
2.25 s without an acknowledgement (70e4a33). Saturated links with deep queues still meet that: 383 replacements in 25 s among 160 validators, with
no effect seen on the other sites' p99.

That rule first used the age of the last acknowledgement. If only one direction is dropped, the peer's own retransmissions keep that age low, and the
test failed in 60 of 60 processes on two crowded cores. It now uses the count of acknowledged bytes.

## Other changes

- A name's addresses were tried in one dial with one 2 s deadline, so a silent first address used all of it. Each failed dial now selects the next
  address, which also covers an address that accepts and then says nothing.
- The next leaders were put first only when the registry changed, so after the first views the priority was stale. They are now set in every view,
  and are exempt from pacing (f53456b). Not timed by itself.
- `TCP_RTO_MIN_US` is 50 ms, not 200. By calculation, a lost last packet at an 80 ms round trip costs 130 ms, not 280. Not timed by itself.
- The hello has a range of protocol versions. The first version put the local range into the TLS transcript for both hellos, so two different
  releases never connected. Only the rolling-upgrade test found that (d9d1c6c).
