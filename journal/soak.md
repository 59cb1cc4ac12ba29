# A 30-minute update-heavy soak

**Question.** Do old versions, logs, commit records or caches grow without bound when the live data stays the same size?

**Method.** `ordex local` with 3 stores and `--store-flag=--cache-size=256MiB`, 200,000 orders, and
`ordex workload run --mix update --rate 1500 --connections 32 --write-connections 64 --duration 30m`, all on one 8-core
AMD EPYC VM, at commit `42eae54`. That is 1,500 reads and 1,500 write transactions a second. Five sixths of the writes
update the recent orders of popular customers, and checkouts and deletes balance. Sizes are the largest of each role,
in MiB. Latencies are the medians of the minute's per-second read percentiles.

| Minute | RSS: meta | store | gateway | Disk: meta | store | p50 ms | p99 ms |
| --: | --: | --: | --: | --: | --: | --: | --: |
| 1 | 55 | 269 | 158 | 7 | 96 | 4.6 | 12.3 |
| 5 | 101 | 287 | 199 | 32 | 149 | 3.8 | 8.2 |
| 10 | 96 | 308 | 199 | 33 | 147 | 3.6 | 7.2 |
| 15 | 95 | 329 | 199 | 33 | 160 | 4.9 | 12.0 |
| 20 | 94 | 340 | 199 | 32 | 161 | 4.1 | 8.7 |
| 25 | 96 | 338 | 199 | 32 | 160 | 4.6 | 10.5 |
| 30 | 96 | 349 | 199 | 32 | 161 | 4.0 | 8.7 |

There were 2.7 million reads and 2.7 million writes, with no error and no wrong answer, and all 237,208 written orders
were verified afterwards.

- Disk use is flat from minute 5, when the logs reach their retained length. A store's varied between 147 and 195 MiB.
- Meta's and the gateway's memory are flat from minute 5.
- **A store's RSS was still rising**, by about 2 MiB a minute. That looked like a leak, but at minute 21 the Go heap was
  45 to 48 MB and the row cache held at most 93 MB of its 205 MiB: it fills as the hot customers rotate. The run ended
  before the cache was full, so it does not show that plateau. An earlier soak without the row cache, at 800 writes a
  second, stayed between 312 and 319 MiB from minute 12 on.
- Per-minute p99 moved between 7 and 15 ms. The worst minutes were 28 and 29, and minute 30 was back at 8.7 ms.
- 40 of the 1,800 seconds were degraded, and p99.9 was about 200 ms. The cause of these short stalls was not isolated;
  all nine processes and the driver shared the 8 cores and one disk.

The earlier soak ran on a machine with a load average of 40 to 140, so its latencies mean nothing.
