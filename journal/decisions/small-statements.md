# The fixed cost of a small prepared statement

**Problem.** With cached data, a lookup by a unique secondary key costs up to 2.5 times PostgreSQL's CPU
([other schemas](../../docs/other-schemas.md)). Six remedies were tried, and none was kept.

**Method.** `ordex local --cores 6` with three stores, five meta members and `--disable-hot-cache`; 100,000 rows of four columns. `pgbench -M prepared`
shared the six cores, and the rest of the machine was busy. `email` is a lookup through a unique index, and `id` one by primary key.
Variants alternated. CPU is in µs per query over all server processes, one figure per run. Runs of the same code differ by up to 50%,
so only figures of one series compare.

## System calls and context switches

Per query at 16 connections, from one run under `perf stat`, as `email` / `id`:

| Processes | All calls | Send | Receive | `epoll_pwait` | `futex`, `nanosleep` | Context switches |
| --- | --- | --- | --- | --- | --- | --- |
| Gateway | 4.09 / 3.10 | 1.58 / 1.30 | 1.58 / 1.30 | 0.89 / 0.49 | 0.03 / 0.01 | 0.23 / 0.13 |
| Stores | 0.74 / 0.34 | 0.16 / 0.08 | 0.15 / 0.07 | 0.33 / 0.16 | 0.07 / 0.02 | 0.21 / 0.09 |
| Meta | 1.90 / 0.96 | 0.46 / 0.23 | 0.46 / 0.23 | 0.93 / 0.47 | 0.03 / 0.02 | 0.48 / 0.24 |

One send and one receive of the gateway are the client's. About 13 queries share each flush, and there is no surplus receive. Two costs are avoidable:

- Every flush sends a snapshot call, so a query with two stages pays for two.
- Near 0.75 cores the [processor controller](processors.md) is bistable. A second processor raises the gateway's context switches about threefold
  and its CPU by up to half, for little throughput. That CPU time then keeps the controller from shrinking.

## The pacer

16 connections, 2 s runs, a restart before each pair of queries. No change is outside the noise for both queries; the low runs are those with few context switches.

| Change | `email` | `id` |
| --- | --- | --- |
| None | 134, 136, 158 | 62, 85, 87 |
| A flush does not stop the pacer's timer | 99, 124, 115 | 65, 72, 67 |
| A flush waits for all sessions, not for 85% | 101, 152, 115 | 70, 97, 88 |
| The snapshot call is always held for at least 500 µs | 162, 137, 102 | 107, 90, 80 |
| The controller grows at 0.97 cores per processor, and shrinks at 1.1 | 143, 120, 123 | 86, 68, 69 |

## Staying on one processor

The controller leaves one processor at 0.95 cores instead of 0.85. It returns to one if the CPU time, less 50 µs per voluntary context switch
and less a third at most, is under 0.8 cores. Each variant had its own gateway on one cluster; 3 s runs.

| Variant | `email`, 16 connections | `email`, 32 | Its p99, ms | `id`, 16 |
| --- | --- | --- | --- | --- |
| Unchanged | 98, 113, 144, 138 | 84, 102, 94, 82 | 2.9, 4.0, 3.3, 2.8 | 78, 75, 76, 61 |
| This controller | 85, 96, 99, 134 | 56, 76, 69, 69 | 3.3, 4.6, 4.0, 4.0 | 63, 63, 78, 65 |
| Always one processor | 117, 107, 108, 94 | 72, 73, 56, 72 | 4.7, 4.5, 3.0, 3.8 | 61, 55, 57, 49 |
| A snapshot call per two flushes, first version | 81, 104, 99, 104 | 77, 85, 89, 89 | 3.4, 4.0, 3.3, 3.3 | 65, 69, 72, 79 |
| That and this controller | 87, 96, 94, 96 | 57, 66, 57, 61 | 3.5, 4.4, 3.3, 3.6 | 62, 61, 63, 52 |

At 32 connections the controller saves a quarter of the CPU, and raises the p99 by 13 to 45%. With an open loop of 14,000 queries/s on 64 connections,
its p50 was 9, 78 and 64 ms against 5, 6 and 11. At 10,000 queries/s it was 7, 29 and 8 against 18, 118 and 6, so these runs are noisy. But a
processor at 90% utilization must queue, so the change was not kept. An earlier series that switched variants within one process showed no gain;
the shrink delay carried over between its runs.

## A snapshot call per two flushes

With at least four blocked sessions, every second flush deferred the call. A session that then had to wait for it caused a backoff of 128 flushes
(16 in the first version). Two series of 3 s runs:

| Load | Unchanged | Deferred | Meta's context switches |
| --- | --- | --- | --- |
| `email`, 16 | 132, 122, 102, 121; 113, 113, 106, 131 | 116, 107, 67, 95; 76, 108, 97, 81 | 0.44 to 0.28 |
| `email`, 32 | 72, 91, 70, 69; 72, 57, 60, 78, 72 | 73, 76, 64, 72; 54, 64, 66, 65, 60 | 0.24 to 0.15 |
| `id`, 16 | 65, 71, 83 | 74, 80, 79 | 0.26, unchanged |
| Both queries mixed, 16 | 120, 107, 86; 77, 92, 70, 80, 68 | 121, 120, 99; 77, 76, 75, 84, 78 | 0.37, unchanged |

It gains only if nearly every query has two stages. With mixed traffic the backoff disables it, and five of eight runs cost 5 to 15% more.
It would improve a benchmark of one query and not an application, so it was not kept.
