# The client socket path

**Problem.** A page should cost tens of microseconds, so the work around each request matters: system calls, wake-ups,
and whatever makes a statement cancelable. A goroutine, timer or derived context per query was ruled out from the start.

## System calls

Gateway CPU per statement for a prepared `SHOW timezone`, which touches no other process. pgbench, 64 connections, gateway
on 2 cores of a heavily loaded virtual machine (load average 55 to 80), versions alternated, 3 s runs.

| Variant | 8,000 statements/s, µs | Closed loop, µs |
| --- | --- | --- |
| `net.Conn` | 68.8, 70.8, 70.9, 75.2 | 15.0, 20.0, 23.2 |
| Raw system calls, reading until EAGAIN | 47.7, 51.3, 55.5, 55.5 | 17.6, 18.1, 18.5 |
| Raw system calls, no read of a socket known to be empty (chosen) | 47.0, 51.0, 51.5, 53.7 | 17.8, 18.5, 18.9 |

- The guess was that the read that returns EAGAIN was the waste. It is worth 2 µs at most, which is inside the noise. It
  was still skipped, at the price of one coroutine per connection, [until that proved to cost more](point-reads.md#options).
- The gain is in bypassing the scheduler's bookkeeping, and only below saturation, where it saves thread wake-ups.
- Skipping the read has a trap: a FIN that arrives together with the last bytes raises no second notification. The read is
  therefore skipped only after a write, which makes a closed peer answer with RST.

Below saturation a trivial statement costs three times as much as at saturation, which suggested polling client sockets on
a tick, as reads to stores are. It was not built: under the `peak` mix the whole scheduler is 6% of the gateway's profile
with 2 threads and 12 to 13% with 12. The write to the client is 10 to 13%, the read 2 to 3%, and encoding rows 2 to 3%.

## Stopping a statement

A session keeps one context and replaces it only after a cancellation. One monitor per gateway, ticking at 100 ms, polls
the sockets of statements that outlast a tick, and flushes the rows of those that are waiting. An idle gateway used 0.4% of
a core without connections, and 1.4% and 176 MiB with 9,000.

A timeout must also free a query that is blocked on a client that does not read. A write deadline does that, but
`crypto/tls` cannot continue after a failed write, so the socket below TLS keeps the unsent bytes and reports success.

## Runtime settings

Quiet 32-core machine, servers on 12 cores, 3 stores, three alternated runs.

| Setting | Gateway CPU to load 2 million rows | Peak RSS by then | Gateway CPU for 6 s of `peak` at 20,000 reads/s |
| --- | --- | --- | --- |
| `GOGC=100` (kept) | 3.7, 3.8, 4.0 s | 161 to 176 MiB | 21.7, 21.8, 24.0 s |
| `GOGC=400` | 2.7, 2.8, 3.3 s | 398 to 453 MiB | 22.1, 24.4, 26.8 s |

Pages hardly allocate, so the collector takes under 2% either way. The load rate did not change (706,000 to 773,000 rows/s
against 539,000 to 799,000), and the memory doubles. The default stays; `GOGC` in the environment still applies.

| Gateway threads | Gateway µs per read, `peak` at 15,000 reads/s, six runs | `newest` p99, ms |
| --- | --- | --- |
| 12 | 159 to 207 | 13 to 14 |
| 4 | 131 to 154 | 14 to 16, once 46 |
| 3 | 116 to 148 | 15 to 65 |

Idle threads cost about a fifth of the gateway's CPU: each burst of replies wakes one thread per idle processor. The gateway
therefore adapted `GOMAXPROCS` every 100 ms ([now all roles do](processors.md)). It watches the scheduling delay besides the CPU time,
since a machine that withholds cores would otherwise look like a low load. On a shared machine, limit 12, alternated runs:

| Load | Threads chosen | Gateway µs per read, adaptive | With `--fixed-threads` | Cost |
| --- | --: | --- | --- | --- |
| `newest`, 64 clients, all hot-cache hits | 5 | 86, 78, 87 | 98, 108, 108 | None: 36,000 to 39,000 reads/s either way |
| The same, 256 clients, one run | 7 | 76 | 82 | 63,000 against 73,000 reads/s |
| `peak` at 12,000 reads/s | 4 | 198, 198 | 272, 272 | None: `newest` p99 of 12 ms either way |

Huge pages for the Go heap (`MADV_HUGEPAGE` and `MADV_COLLAPSE` once a second) were tried for the same cache misses. The gateway took 49, 64, 74
and 70 µs against 60, 73, 66 and 72, which is within the noise, so they are not used.
