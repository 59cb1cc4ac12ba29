# Choosing plans

## Problem

The executor runs one linear pipeline, never spills, and pays a round trip for each lookup that waits for another. Many tables
have no statistics, and one cached plan must serve a customer with 3 orders and a seller with 3 million. The planner has to find
the plans whose cost does not depend on that.

## Structure

Slots are numbered once per statement, so a condition moves into or out of a subquery unchanged. Everything that keeps the number of
rows (a fetch, a projection, a scalar subquery, a left join to a unique key) stays out of the join search, is emitted when a step first
reads it, and is removed if none does. That one mechanism gives covering indexes, the fetch after `OFFSET` and top-N, and the removal of
unused joins. A rule for each of these was the alternative, and was not built.

## Changes, each measured alone

Server CPU in µs per query, three alternating runs, on 3 stores and 3 cores of a heavily loaded machine, without the gateway's cache
(`ordex bench schemas --binary ... --queries ...`). The first two are one commit, 118ce80, but each query uses only one of them.

| Change | Query | Before | After |
| --- | --- | --- | --- |
| Sort before the joins | `first issues by title` | 678, 303, 1,083 | 220, 294, 278 |
| Limit the matches of each input row | `feed of several projects` | 883, 782, 705 | 382, 296, 448 |
| Start a lookup with an earlier one (2c5519f) | `history`, 64 connections | 201, 219, 211 | 260, 224, 156 |
| | `history`, one client, p50 ms | 0.54, 0.78, 0.81 | 0.72, 0.81, 0.69 |
| | The same with 4 ms added to each reply | 21.1, 20.7, 22.3 | 16.3, 15.7, 16.1 |

The shared round trip shows no gain in CPU or on loopback. It is kept for networks, where it removes one of the four round trips of `history`.
Its first version, measured above, allocated a segment in every execution, because a lookup kept only one for reuse. Keeping two took the early
reads from 6.0% to 2.2% of the gateway's profile.

An early sort cannot be a top-N, because a later join may drop rows, and a full sort of the large seller would exceed the budget where the
late top-N did not. So that sort drops its last rows when it holds a quarter of the budget, and fails only if they are needed. The planner
uses it only before joins without filters.

## Wrong guesses

- **A bound keeps a fifth of the rows.** With that, `WHERE id < 100 AND EXISTS (...)` scanned the whole inner table, and a grouped subquery
  was computed for all customers to join ten. The errors are not symmetric: a needless lookup costs a constant factor, and a needless scan
  the size of the table. A bound on an index's first column now keeps 1%, and a full scan counts three times.
- **A prefix of a composite primary key selects few rows.** That holds for line items, but not for `(tenant_id, id)`, where it would make
  a scan of the tenant look cheaper than a selective secondary index. A column that starts several indexes is now taken to have few values.
- **A semi-join may become an inner join anywhere.** The rewrite won on rounding when the subquery did not come first, and then lost the
  stop at the first match. It must now drive the join.
- **A union branch runs for every input row.** Unions are emulated by left joins to a list of branch numbers. Costed as such, the branches
  were materialized in memory.
- **Aggregates need pushdown to compete on scans.** A profile of `count(*)` over 500,000 entries had about a quarter of the scan in the gateway and the
  rest in the stores' iterators, so pushdown could not close the gap to PostgreSQL. It was not built.
