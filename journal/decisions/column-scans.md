# Scans by column

## Problem

Pages store columns, but a scan rebuilt each row from them, and then decoded that row for the filter and again for the aggregation: 170 to 220 ns a row.
Counts and sums took two to four times PostgreSQL's time. Scans of `orders` also kept only 1.6 cores busy, for an unknown reason.

Unpacking one integer takes 1 to 2 ns, and copying and parsing a cached page about 1 µs, or 2 to 8 ns a row (estimated). So the floor of a sum is near 10 ns.

## Options

| Option | Outcome |
| --- | --- |
| A second aggregator with its own groups and partial results (a prototype: 21 to 42 ns, for counts and integer sums by one dictionary column) | Each limit of the row path would exist twice: reply bytes, group counts, overflow, errors, the order of first entries |
| Conditions on single fields, which only skipped rejected rows (released in 0.3) | No aggregation, key columns or conditions on two columns. Replaced |
| **Blocks consume only rows that add no entry to the reply** | Chosen |

A row that starts a group, passes a plain filter or fails takes the old path, and so do the delta and intents, whose next key ends a run. Replies are therefore
identical byte for byte, which is what `TestColumnScansReplyExactlyAsRowScans` checks. Of six planted mistakes it first missed one, results of `date_trunc` that
outlived their operand, because random programs rarely share a template. It now starts with three that do.

Blocks have no operators of their own, except for the comparison of integers. They call those of `data/expr` as rarely as they can.

## What each step gave

Store CPU ns per row, with 6 million cached orders and 18 million line items. One run of two queries each, on a machine at three to four times its cores' load, where everything took about twice its usual time.

| Query | First blocks | Afterwards | Change |
| --- | --: | --: | --- |
| `count(*)` | 13 | 11 | |
| Two sums | 26 | 22 | A plain loop without groups |
| `sum(price_cents * quantity)` under a filter | 81 | 30 | A call of scalars takes vectors, in place of a walk of the tree per row |
| By month | 175 | 107 | Remembered intervals with one result |

- I expected `created_at` to ascend with the ID, and first evaluated `date_trunc` only for the extremes of a block. The shop's times are scattered, so that never applied.
- With 6,000 groups in ranges of 20,000 rows, a third of the rows start a group, and blocks gain nothing. A scan then stops using them for 1,024 rows at a time.

## Parallel parts

The scans of `orders` used one store. A span was spread over the replicas only if its last reply had examined 1,024 keys, and the boundary of the first range had happened to
cut that reply short. Any long reply now counts. The limit of 8 parts in flight is now per store, since the read-ahead already bounds those with large replies, and the stores' admission their cores.

## Blocks against rows

`BenchmarkScan` in `internal/store/reads`, CPU ns per row, as the range of three runs on a busy machine:

| Scan | Rows | Blocks |
| --- | --- | --- |
| A sum | 83-106 | 15-17 |
| Groups of 100 rows | 141-255 | 48-58 |
| Groups of 3 rows | 173-237 | 167-213 |
| A filter that keeps 1% | 126-141 | 9-11 |
| 25% | 106-123 | 64-76 |
| 40% | 121-145 | 120-161 |
| All | 119-143 | 122-126 |
