# One-machine figures from before segment files

These describe the release `cdcf252`, whose rows were all in Pebble. `hot-cache`, `width`, `export`, `load`, `uncached` and the plot
were not repeated in the [later comparison](cached-cost.md).

## Beside PostgreSQL 18

Each figure is the median of three alternated runs, with their range.

| Scenario | Measure | Ordex | PostgreSQL | Ratio |
| --- | --- | --- | --- | --: |
| `pages` | `newest` at saturation, CPU µs per query | 79 (76–86) | 150 (141–155) | 0.52 |
| | queries/s | 134,000 (122,000–137,000) | 78,100 (75,800–83,000) | 1.72 |
| | `history` at saturation, CPU µs per query | 133 (130–134) | 467 (434–468) | 0.28 |
| | queries/s | 89,500 (88,600–91,100) | 25,600 (25,400–27,400) | 3.50 |
| | `newest` with 64 clients, CPU µs per query | 88 (83–92) | 150 (141–155) | 0.59 |
| | queries/s | 44,700 (43,200–46,900) | 78,100 (75,800–83,000) | 0.57 |
| | p50 and p99, ms | 1.4 and 2.8 | 0.70 and 2.8 | |
| | `history` with 64 clients, CPU µs per query | 148 (144–218) | 467 (434–468) | 0.32 |
| | queries/s | 41,100 (36,300–42,400) | 25,600 (25,400–27,400) | 1.61 |
| | p50 and p99, ms | 1.5 and 3.0 | 2.3 and 6.8 | |
| `peak` | Goodput per core within the p99 limits, writes included | 4,920 (4,730–5,450) | 2,530 (2,280–2,720) | 1.94 |
| `uncached` | The same, with data 5 times the caches | 952 (932–1,190) | 2,010 (1,720–2,260) | 0.47 |
| `idle` | `newest` with one client, p50 ms | 0.43 (0.38–0.54) | 0.26 (0.24–0.27) | 1.64 |
| | CPU µs per query | 735 (632–1,940) | 169 (167–181) | 4.35 |
| `load` | Rows/s, with indexes | 1,300,000 (1,280,000–1,420,000) | 891,000 (806,000–943,000) | 1.46 |

In `uncached`, a key that misses the row cache costs a store 4 to 9 µs ([journal](../decisions/row-cache.md)). The highest
step that passed was 6,340 (5,470–7,350) reads/s, against PostgreSQL's 20,600 (17,500–20,800). One of each system's three runs
then missed the p99 limit. The runs' own ratios were 0.46, 0.55 and 0.52.

![Latency against load](images/latency-against-load.svg)

At the highest step of `peak` that passed, Ordex served 44,700 (40,800–52,300) reads/s and PostgreSQL 23,200 (20,400–25,500).
One of PostgreSQL's three runs then missed the p99 limit. Under this mix Ordex holds requests for some milliseconds to merge them.

## Ordex against itself

| Scenario | Measure | Subject | Reference | Ratio |
| --- | --- | --- | --- | --: |
| `reference` | `newest`, CPU µs, against the `baseline` tag | 69 (69–70) | 413 (392–654) | 0.17 |
| | `history` | 110 (104–119) | 674 (639–710) | 0.16 |
| | `peak` | 173 (166–191) | 1,200 (864–1,230) | 0.14 |
| `hot-cache` | `newest`, CPU µs, gateway cache on against off | 77 (76–77) | 120 (119–121) | 0.64 |
| | `history` | 135 (127–177) | 229 (224–237) | 0.59 |
| | `peak` | 196 (181–197) | 233 (230–248) | 0.84 |
| `width` | `newest`, CPU µs, 96 stores against 3 | 81 (79–83) | 77 (77–78) | 1.04 |
| | `history` | 132 (118–136) | 124 (123–130) | 1.07 |
| | 1,000 scattered keys, rows/s per core | 689,000 (682,000–734,000) | 748,000 (698,000–790,000) | 0.92 |
| `literal` | `newest`, CPU µs, literal SQL against prepared | 88 (87–91) | 78 (78–84) | 1.13 |
| | `history` | 133 (127–139) | 117 (117–120) | 1.13 |
| `overload` | Goodput at twice the `peak` rate, against at that rate | 44,600 (43,700–47,400) | 51,700 (48,200–54,000) | 0.86 |
| | p99 of the refusals, ms | 8.3 (7.7–24) | | |
| `export` | One export of 3 million orders in a 16 MB budget, rows/s | 988,000 (976,000–1,030,000) | | |
| | `newest` p99 in ms, beside exports against alone | 12.4 (12.3–14.6) | 12.7 (12.6–12.9) | 0.98 |

- At this size the gateway's 512 MiB cache can hold every row that the pages read. That hides most of the fan-out in `width`
  ([journal](../decisions/pacing.md)), and a much larger data set will cost more like the figures without the cache.
- Without the cache, 512 clients keep only 6.5 to 8.6 of the 12 cores busy.
- In `overload`, the `peak` rate was 54,600 reads/s. It passed in the search, but missed the p99 limit in all three runs.
- Stores [catch up](../../docs/internals/storage.md) after a load. In one run of `peak` at 8,000 reads/s that began 3 s after it, the next three
  seconds were degraded, with reads of up to a second.
- The first export after the load ran at 616,000 rows/s. In the next three, the gateway's heap reached 601 MiB, with its cache
  already filled by page queries.

## Targets

Each result is that of the medians above.

| Measure | Target | Result | Stretch goal | Result |
| --- | --- | --- | --- | --- |
| `newest`, CPU against PostgreSQL | ≤ 1 | Met | 0.5 | Missed |
| `history`, CPU against PostgreSQL | ≤ 0.5 | Met | 0.3 | Met |
| `peak`, goodput per core against PostgreSQL | ≥ 1 | Met | 2 | Missed |
| `uncached`, the same | ≥ 0.5 | **Missed**; two of three runs met it | 1 | Missed |
| `width`, CPU per page | ≤ 1.5 | Met, with the gateway's cache | 1.2 | Met |
| `width`, scattered keys | ≥ 0.7 | Met, with the gateway's cache | 0.9 | Met |
| `idle`, p50 | ≤ 1 ms | Met | 0.5 ms | Met |
| `export`, rows/s | ≥ 1 million | **Missed**; one of three runs met it | 3 million | Missed |
| `export`, p99 of the pages beside it | ≤ 1.5 | Met | 1.1 | Met |
| `overload`, goodput | ≥ 0.9 | **Missed** | | |
| `literal`, CPU | ≤ 1.3 | Met | | |
| `load`, rows/s | ≥ 500,000 | Met | 2 million | Missed |
| Every query of the [other schemas](../../docs/other-schemas.md), CPU against PostgreSQL | ≤ 2 | **Missed** | | |

## Roofline of `newest`

| Work | Basis | µs |
| --- | --- | --: |
| Read a request, and write a 7 KB reply on loopback | 16% of the gateway's profile | 18 |
| Copy 50 scattered rows out of memory | 60 ns each, measured over 256 MiB | 3 |
| Decode 50 index entries and 50 rows | About 30 ns each | 3 |
| Print 350 values in binary | 3 to 7 ns each | 2 |
| Messages to meta and the stores | Shared by many queries at saturation | near 0 |
| **Floor** | | **about 26** |

Ordex is at about three times this floor. In a profile with a 64 MiB gateway cache, the stores took 10% of the total, meta
1% and the gateway the rest, where no function but the system calls exceeded 4%. `history` reads about 140 entries and
prints about 60 short rows, so its floor is about 35 µs by the same sum.

## Method

- **Machine.** A 32-core AMD EPYC virtual machine that ran nothing else, on a host with other tenants. The servers are
  confined to 12 cores. The same configuration measured 69 to 94 µs in different scenarios, so compare only within a row.
- **Ordex.** 12 stores, 5 meta members, 1 gateway, three replicas, fresh snapshots and default settings, without TLS.
- **Commits.** Each of the three runs of `pages` and `idle` (`f0f1e2e`), `peak` and `load` (`ff0bce0`), `width` (`4a20a3c`) and
  `uncached` (`e63b2ed`) had newly loaded servers. `hot-cache`, `literal`, `overload` and `export` (`e63b2ed`) each ran three times
  on one set of servers. `reference` and the plot are from a much earlier commit, `e4ae9be`, and were not measured again.
- **PostgreSQL.** One node, `shared_buffers` above the data size, `jit=off`, `random_page_cost=1.1`, the C locale, and
  `VACUUM (FREEZE, ANALYZE)` after the load.
- **Data.** 2 million orders (8.1 million rows); 12 million for `export`. Both get the same driver, which verifies every answer.
- **CPU** is user and system time of all server processes, from `/proc`. The driver's is not counted.
- **Saturation** is 64 closed-loop clients for PostgreSQL and 512 for Ordex, whose queries wait for other processes.
- **Runs** last 2 or 3 s (`--duration`), after 1 s of warm-up. After a load, each page query first runs until its cost stops
  falling, for at most 5 to 15 s (`--max-cache-warmup`).
- **`peak`** raises an open-loop rate in steps until a p99 misses 20 ms (single table) or 50 ms (joins), and then measures
  the highest step that passed.
- **`uncached`** gives PostgreSQL a fifth of its 589 bytes per order. The gateway and one zone's stores together get a fifth of
  a replica's 186 bytes per order. The kernel's page cache is not limited, so neither system reads from the device.
