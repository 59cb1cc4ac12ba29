# The fixed cost of a statement

## Problem

With cached data and 64 closed-loop clients, a lookup by a unique key costs 1.5 times PostgreSQL's CPU on idle cores; the goal is 1. [Pipelined, it takes 5 to 7 µs](cached-pages.md#roofline),
so almost all of its cost is fixed.

Unless a section says otherwise, figures are from four cores of an AMD EPYC virtual machine with a load average of 50 to 190 on 32 cores. Three stores, five meta members, the gateways and
`pgbench -M prepared -c 64` shared those four. The table had 20,000 rows. Such cores never halt, so wake-ups are cheap and caches are cold: the figures do not show that the goal is met.
One run of `ordex bench unique-key` after the change, on two busy cores and with too short a warm-up to cache its 100,000 rows, took 197 µs against PostgreSQL's 113.

## Breakdown

| CPU µs per statement, three alternating runs | Gateway, or PostgreSQL | Meta |
| --- | --- | --- |
| `SHOW timezone`: the socket and the session | 18, 17, 22 | 1, 2, 1 |
| `SELECT 1`: also a snapshot and a plan | 29, 30, 19 | 9, 10, 6 |
| A unique key | 41, 42, 54 | 11, 8, 13 |
| PostgreSQL 18, `SELECT 1` | 56, 54, 61 | |
| PostgreSQL 18, a unique key | 79, 97, 101 | |

| The gateway's profile of a unique key, 14,520 samples | % |
| --- | --: |
| The write to the client, almost all in the kernel | 23.6 |
| The read from the client | 10.7 |
| The snapshot call, about one per 19 reads, with the pacer and the wait | 17.5 |
| The scheduler, `epoll` and background work | 11.7 |
| Messages, the portal and the transaction | 18.2 |
| The plan cache, the catalog and table locks | 4.8 |
| Operators and the row cache | 13.5 |

Within those rows, admission is 0.8%, `pg_stat_activity` 0.8, the statement's metrics 0.7, index usage counters 0.4, allocation 0.8, and clock reads 1.0. No Go function exceeds 2.3%.

The floor is the client's two system calls (27%, about 11 µs) plus the pipelined 6 µs: 17 against 52. The snapshot call adds 18, of which meta has 11, two thirds of them in system calls.
The scheduler adds 5. The other 12 are presumably cache misses, since the same code is that much faster when it is pipelined.

## Options

Gateways with one processor served alternating slices of 100 ms. Two copies of one binary differed by up to 8%.

| Gateway CPU µs, three runs | |
| --- | --- |
| Unchanged, two copies | 39.4, 52.9, 54.7; 42.6, 54.2, 54.9 |
| **Reading until `EAGAIN`, without a coroutine** | 39.2, 48.8, 55.5 |
| Waiting for the snapshot without `select`, which bounds any cheaper cancellation | 40.2, 52.1, 60.6 |
| No admission, statement metrics, cache hit counter or usage counters | 41.8, 50.6, 59.2 |
| The pacer holds half of the sessions, not a quarter (meta's CPU did not change either) | 41.6, 50.2, 56.9 |

Only the first was repeated, with two copies of each side and slices of 40 ms:

| | CPU µs | The read's share of the profile, % |
| --- | --- | --- |
| With the coroutine | 64.6, 61.7, 54.4; 67.3, 60.0, 55.5 | 11.8; 11.4 |
| **Without** | 60.6, 60.2, 52.7; 63.4, 58.4, 52.8 | 10.7; 10.2 |

The gain is 1% by the profile, and 2 to 6% by CPU time. The [coroutine](client-socket.md) saved a system call on a socket that the write had just loaded into the CPU's cache,
and cost two switches to a cold stack. Its removal also saves a goroutine per connection and the monitor's detection of half-closed sockets.
Three runs with the processor controller were inconclusive: 54.0, 47.1, 49.4 against 51.7, 42.2, 58.1 and 49.2, 44.6, 56.3.

The guess that counters and admission had added up was wrong. The number of processors matters more than any of these: in the same runs, the one gateway that ended on two processors
took 63, 63 and 69 µs, and the five on one took 40 to 58, at about the same rate.

## On 32 cores

With these changes, `ordex bench unique-key --orders 20000` and `pages --orders 200000` ran side by side on 16 cores each, with `--server-cores 12 --repeats 1 --duration 2s --max-cache-warmup 5s`.

| Three runs | Ordex | PostgreSQL 18 | Ratio | Goal |
| --- | --- | --- | --- | --: |
| A unique key, 64 clients, CPU µs | 72.7, 76.6, 65.3 | 69.7, 67.1, 58.8 | 1.04, 1.14, 1.11 | 1 |
| Thousand queries/s | 49.2, 42.5, 55.0 | 120, 126, 147 | 0.41, 0.34, 0.37 | |
| `newest`, 64 clients, CPU µs | 107, 135, 106 | 147, 144, 133 | 0.73, 0.94, 0.80 | 0.4 |
| Thousand queries/s | 43.7, 34.1, 48.6 | 77.3, 78.0, 86.3 | 0.57, 0.44, 0.56 | 1 |
| `newest` at saturation, CPU µs | 92.2, 84.1, 81.7 | 147, 144, 133 | 0.63, 0.59, 0.62 | |

All three goals are missed. The unique key's CPU ratio is better than in [the earlier runs](../measurements/cached-cost.md#a-development-build-of-version-4), and the ratios of `newest` are worse. The shop was smaller, and the virtual CPUs waited 110, 84 and 25 s
for the host, so these runs attribute neither difference to the code.

## Remaining designs

The gains are estimates from the breakdown, out of 52 µs. None was built.

| Design | Gain | Obstacle |
| --- | --- | --- |
| Event loops that own their connections: each polls, takes one snapshot for all ready requests, and runs cached reads to completion. Anything that blocks moves to a goroutine. | 6 to 8 µs on one processor, and up to the 15 to 20 that more processors add | A second way to run a statement |
| A snapshot call to the leader alone, where it has [two witnesses](snapshot-confirmation.md) today | 10 to 12 µs | It needs a lease, and so a bound on clock drift |
| An operator for one row by a unique key, without pages, windows and batches | 3 to 4 µs | It duplicates the lookup |
| Adjacent hot fields of the connection, session, portal and transaction | 2 to 4 µs | It crosses packages; prefetching them [gained nothing](cached-pages.md#what-failed) |
| One `io_uring` submission for the replies of a batch | Under 1 µs, since the cost is in TCP | It needs the event loops |

From a ratio of 1.5, the goal needs a third less. Only the first two designs are that large.
