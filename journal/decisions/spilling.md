# Spilling, key order and workers

## Problem

At 16 MB, a grouping of 36 million line items into 600,000 products read its input four times (30.6 s; PostgreSQL 2.7 s), a running balance per
seller failed with 53200, and the passes of nested steps multiplied. The export from disk read 0.49 data pages per row, in one goroutine.

## Spilling

The planner relies on the order that a hash join, a `DISTINCT` and a grouping keep, and the executor's property test demands the same rows in the
same order at every budget. The passes had broken that several times, so the design keeps it everywhere. The options were compared by reasoning; only the chosen ones were built.

| Step | Chosen | Not built, and why |
| --- | --- | --- |
| Sort | Index-encoded keys, radix-sorted runs of at most 2 MB, merges in other goroutines | Replacement selection: longer runs, but a cache miss for each comparison |
| Grouping, `DISTINCT` | The table keeps its groups. Other rows are sorted by key, and their results by first appearance. | Hash partitions cost less per row, but need recursion, and do not bound states that grow, such as `string_agg`'s |
| Hash join | The build side is sorted into buckets, and probed in the file | A Grace join blocks the probe side, which loses its order, its group ends and its early `LIMIT` |
| Window | A sort by partition and order. A large partition is a handle to a list. | A step of its own would have needed all rewrites of groupings again |
| Cache of a list or table | Its first bytes stay in memory | LRU has no more hits for uniform probes, and none for repeated scans |

The hash join's weakness: once its file exceeds the kernel's page cache, each probe is a device read.

With no 53200 to react to, fallback plans and truncated sorts went too. The optimizer's 20 µs for each row beyond 50,000 became 0.2 µs, which ended
the skip scans that avoided a sort.

## Key order and workers

A prototype sorted batches in memory: 0.048 device reads per row at 16 MB, and 0.013 at 256 MB. The sorter makes the batch independent of the budget.
The plan had been to divide the export by `created_at`. Morsels of input rows need no key statistics and work behind any driver, but leave the driver's
scan, the aggregation and the output in one goroutine. Merge joins stay there too.

## Wrong guesses

- Three quarters of the whole budget for sorts failed at 64 kB, where the lookups' shares take half. It is three quarters of the rest.
- Sizing merges from the budget alone let 28 of 50 queries succeed in a gateway of 256 MiB (peak resident size 217 MiB). With the pool's free memory
  as a second bound, 49 did (179 MiB).
- An integer sum that overflows gets an accumulator, so even "fixed" states grow after the table is full.
- A merge beside the input can need the memory that a lookup's current reply holds. Merges of wide rows now wait for the end of the input.

## Measurements

A development build of version 4, by the methods of [docs/performance.md](../../docs/performance.md#reports-and-exports). It includes other changes to the lookup and the stores,
and the gain of each change by itself was not measured.

The export from disk gave 314,000, 236,000 and 285,000 rows/s, and 923b2079 gave 226,000, 177,000 and 179,000 in turn. That is 1.6 times, where 4 was the target.
The reports miss theirs too, a geometric mean of 0.7. One run on 3 million orders, in seconds:

| Shop | Ordex | PostgreSQL | Rides | Ordex | PostgreSQL |
| --- | --: | --: | --- | --: | --: |
| count | 0.166 | 0.127 | weekly_active_riders | 2.29 | 1.95 |
| sum | 0.124 | 0.191 | top_routes | 2.95 | 1.43 |
| by_status | 0.151 | 0.168 | revenue_by_city | 2.41 | 0.326 |
| by_month | 0.153 | 2.34 | cohorts | 4.49 | 4.59 |
| by_product | 1.75 | 0.869 | trips_per_rider | 2.08 | 1.22 |
| seller_by_month | 0.101 | 0.579 | return_intervals | 6.01 | 4.93 |
| seller_by_product | 1.72 | 1.01 | longest_trips_of_drivers | 3.39 | 2.42 |
| daily_revenue | 0.481 | 1.19 | last_trip_of_devices | 2.98 | 2.56 |
| seller_payouts | 3.81 | 1.07 | inactive_riders | 0.814 | 0.211 |
| category_by_month | 9.67 | 8.62 | fares_above_rider_mean | 4.19 | 2.07 |
| orders_by_time | 2.11 | 3.41 |  |  |  |
| running_balance | 3.28 | 5.1 |  |  |  |
| distinct_orders | 2.65 | 2.03 |  |  |  |
| list_page | 3.9 | 0.267 |  |  |  |
| list_total | 1.72 | 1.53 |  |  |  |

## A wrong answer

Stopped workers are replaced by repeating their morsels and skipping the rows that were emitted. That assumed that a lookup repeats its number of rows.
One whose entries the stores combine does not, so sums were wrong after a wide row. Such a lookup is no longer part of a section.

## Workers on a fleet

Beside `peak` on machines, the export ran at 20,000 to 33,000 rows/s, against about 200,000 before sections. Its window took the second 16,384 rows without a wait, so it counted as busy, and workers divided
its read-ahead. The whole query's waits now count too, once it has run for 16 of its longest. On 24 idle stores with 20 ms of added delay, one run each gave 29,000 rows/s before, 169,000 now, and 174,000 without any workers.
The effect on one machine was not measured.

That did not suffice: an export without key order waited 47% of its time, started workers, and fell to 70,000 rows/s. Workers should stop when they mostly wait. With a budget of 128 MB, the old rule gave
164,000 rows/s beside `peak`, and 378,000 without key order.

In a later rehearsal the export ran at 63,000 rows/s, and a profile showed its workers using 0.14 cores together. Workers start when the query computes for 40% of its time, so they now stop
when all of them together compute for less. In the executor's test storage, with round trips of 25 ms, free CPU, the default budget and six workers forced to start, 1.2 million rows took
74,000, 75,000 and 74,000 rows per simulated second before, and 444,000, 462,000 and 444,000 now. Judging after 16 morsels per worker instead of 4 gave 190,000, and no workers 774,000.
It was not measured on machines, and stopped workers do not start again.
