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

A cache smaller than the working set gained nothing on `newest`. The default is now 512 MiB ([gateway-cache.md](gateway-cache.md)).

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

## Still missed

With data five times the caches, goodput per core was 0.60 of PostgreSQL's in one run at `44d3291`, and 0.40 in three at `1f1879b`,
while the host was contended. The second search settled at 1,740 reads/s instead of 4,020, and Ordex's cost per query rises steeply
as the rate falls (908 µs at 4,020/s, 2,181 µs at 800/s). Whether the code or the host made the difference was not established.
