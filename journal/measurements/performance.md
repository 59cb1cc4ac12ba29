# Measuring and closing the gap to PostgreSQL

## The first table missed both page targets

At `44d3291`, with 64 clients and 8 s of warm-up (one run each), `newest` cost 186 µs against PostgreSQL's 157, and `history`
385 against 499. Part of that was the harness:

- **The caches were still filling.** Half a minute later the same cluster measured 164 and 279 µs. With 3 stores `newest` cost
  348 µs, so 96 stores appeared twice as cheap as 3. The harness now warms up until the cost stops falling.
- **64 clients do not saturate Ordex.** It used 3.5 of 12 cores, and PostgreSQL 11.7. Each now gets the client count that
  saturates it, and the table also has Ordex with 64, where its `newest` throughput is still the lower one.
- **The `uncached` sizes were guesses:** 280 bytes per order for Ordex, against a measured 186, and the gateway's cache was not
  counted. Both errors favored Ordex.

## The gateway was the cost, not the fan-out

Warm and with 512 clients, `newest` took 145 µs: 130 in the gateway, 14 in all stores and 2 in meta. Inserting into the gateway's
cache took 7% of its time and lookups 9%, because uniformly random pages churned 64 MiB. Four gateways then shared one cluster
and ran in turn (256 clients, load average 60, the first round dropped as warm-up). CPU µs per query:

| Gateway | `newest` | `history` |
| --- | --- | --- |
| 64 MiB cache | 156, 154, 139 | 249, 250, 238 |
| No cache | 149, 136, 147 | 315, 294, 291 |
| 512 MiB cache | 100, 85, 94 | 233, 166, 163 |
| No cache, profile-guided build | 136, 140, 150 | 296, 288, 282 |

A cache smaller than the working set gained nothing on `newest`. The default is now 512 MiB ([gateway-cache.md](../decisions/gateway-cache.md)).

## What did not help

**Profile-guided optimization.** Besides the row above, seven alternated runs of whole clusters gave ratios of 0.95, 1.07 and 0.96
for `newest`, `history` and `peak`, all inside the noise of a loaded machine. A gain of a few percent may exist. The profile made a
cold build take 40 s, so none is committed.

**Tuning the export.** A first export ran at 304,000 rows/s and the next eleven at 1.3 to 1.7 million, so the slowness was the
stores' cold cache. The warm profile is flat, on one gateway core. Reaching 3 million rows/s would need several cores per query.

## An error in the CPU meter

PostgreSQL's CPU was the sum over its backends and the postmaster, which inherits the time of each backend that exits. A backend
that exited between the two readings was counted twice, and the `schemas` scenario closed its connections at just that moment. It was
found when a run showed 14.6 busy cores out of 7. The reading is now repeated if a backend exits meanwhile, and connections stay open.
For `pages`, three alternated runs gave PostgreSQL's `newest` 151 to 170 µs with the old meter and 141 to 155 with the new one, while
Ordex took 78 to 85 and 76 to 86.

## Rotating writes did not slow a cluster of 96 stores

`b7bf9c9` changed pacing and hedging for wide clusters. `ordex bench width --repeats 1 --duration 3s --max-cache-warmup 7s` ran three
times at its parent and at a later commit, alternately, on an idle machine. Other changes lie between the two.

| Measure | `b1a0f47`: 96 stores | 3 stores | `4a20a3c`: 96 stores | 3 stores |
| --- | --- | --- | --- | --- |
| `newest`, CPU µs | 82, 80, 81 | 82, 75, 79 | 81, 83, 79 | 77, 78, 77 |
| `history`, CPU µs | 144, 132, 117 | 132, 121, 112 | 118, 136, 132 | 124, 123, 130 |
| Scattered keys, thousand rows/s per core | 617, 644, 657 | 690, 764, 760 | 734, 682, 689 | 790, 748, 698 |

The pages did not change, and scattered keys on 96 stores gained 7%. The gateway's cache was on, and nothing rotates at this
width ([pacing.md](../decisions/pacing.md)), so this says nothing about the rotation's own cost.

## Still missed

The figures at `e63b2ed` are from an idle machine, with `--duration 3s --max-cache-warmup 10s`.

**Data five times the caches.** Goodput per core was 0.60 of PostgreSQL's in one run at `44d3291`, and 0.40 in three at `1f1879b`,
on a contended host. Ordex's cost per query rises steeply as the rate falls (908 µs at 4,020/s, 2,181 µs at 800/s), so the result
depends on the step at which the search ends. The 0.67 at `b3c613f` (907 against 1,350) was too favorable: it was measured beside other
load and with the faulty meter. At `e63b2ed` Ordex reached 932, 952 and 1,190, and PostgreSQL 2,010, 1,720 and 2,260, which is 0.47 by
the medians. How much of PostgreSQL's rise is due to the meter, and how much to the idle machine, was not established.

**Overload.** At `e4ae9be`, goodput at twice the `peak` rate was 1.35 times that at the rate (37,200 against 27,600). A ratio above 1
means that the search had ended below the capacity, so the offered load was less than twice the capacity. At `e63b2ed` the search
ended at 54,600 reads/s, and the ratio was 0.86 (44,600 against 51,700). The servers then use 11.1 of their 12 cores, at 220 to 235 µs
per answer against 185 to 192. The difference was not profiled.

**One export.** It ran at 1.09 to 1.14 million rows/s at `1f1879b`, and at 0.98 to 1.03 million at `e63b2ed`. CPU per row was still falling over
the three later runs (3.9, 2.8 and 2.4 µs). Alternated three times on an idle machine, with 500,000 orders and 15 s after the load,
`581586b` gave 0.98, 1.03 and 1.01 million and `344b12f` 0.86, 0.92 and 0.88 million, so it is a regression of 13%. One run of
each, side by side on another machine, gave 0.98 and 0.96 million with equal gateway CPU. The compactions that a load now
postpones may be the difference. The gateway also spends 3% on looking up recent commits for bulk reads, which cannot have any.
