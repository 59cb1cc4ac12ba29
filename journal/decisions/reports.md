# Reports

## Problem

Queries that were tuned on one set of 100 were slow on the next. So each round was written first and timed untuned, beside PostgreSQL 18 on 2 million
orders, with three stores on six cores. The rounds are in [later_queries.sql](../../internal/testing/benchmark/shopqueries/later_queries.sql).
A miss takes over 10 ms and 3 times PostgreSQL's time. Other work shared the machine, and single times varied by a factor of 2.

| Round, untuned and with literals | Queries | Geometric mean | In the first execution | Misses | Refused or timed out |
| --- | --: | --: | --: | --: | --: |
| 1 | 72 | 0.95 | 1.02 | 7 | 13 |
| 2 | 64 | 0.74 | 0.90 | 3 | 0 |
| 3 | 62 | 0.60 | 0.81 | 2 | 2 |
| 4, without reserved cores | 60 | 0.68 | 1.05 | 5 | 0 |

No round passed untuned. At 187b940, round 4 gives 0.51 with two misses, and the first 100 give 0.31, or 0.36 prepared, with one miss (19 ms against 4.7).

From disk, with a 24 MiB cache per store and no gateway cache, against 24 MB of buffers and direct I/O, one run of the first 98 gave 0.19 with eight
misses (3.5 to 9.7). Their first executions gave 0.09. The run reached its time limit before the last two, and PostgreSQL was cut off at 10 s once.

## Decisions

| Cause | Chosen | Alternative |
| --- | --- | --- |
| One core read a range, where PostgreSQL uses three. | The gateway divides a span by the distance that its last reply advanced, with the keys read as numbers. | Split points from the stores need a new request and a round trip. |
| A fetch costs 0.7 µs in one goroutine, and a period has nearly consecutive IDs. | A page of such keys is read as one span. It is decided at run time. | A planned range scan needs the correlation of two columns. |
| Groups exceed the 16 MB budget. | States of 16 bytes, then up to 32 passes over the input at one snapshot. | Spilling gives gateways a disk to size and clean. |
| `ROLLUP` and `CUBE` | The input is joined with one row per set, so it is read once. | A union reads it once per set. |

| Query | Before, ms | After, ms |
| --- | --: | --: |
| Revenue by category | 5,218 | 2,700 |
| Best sellers of all time | over 10,000 | 1,200 to 1,800 |
| Idle products | over 6,000 | 170 |
| A page with `NOT IN`, now hashed | 899 | 5 |
| Refunds by `to_char`, whose template is now parsed once | 744 | 42 |

The timeouts of round 3 were a defect, not a plan: later chunks held all the read-ahead, and the head of a lookup fell to one row per round trip.

## Left as it is

- Pages that filter 10,000 to 100,000 rows spend 40 to 100 round trips in [competition](competing-plans.md), and are most of the remaining misses.
- A filtered subquery for each of 40,000 rows takes 1.2 s of one gateway goroutine, and over 2 s directly after a load on a busy machine.
- Aggregates are not pushed through `UNION ALL`, and a grouped `WITH` query with two uses runs twice.
- Grouping before a join can overflow on rows that the join would drop.
- A span that replaces fetches with a store filter cannot tell a missing row from a filtered one (I13).
- A hashed anti-join in a page relies on its estimate. The lookups do not compete with it.
- The small budgets of `ordex chaos` are below the 4 MB that passes need, so it does not exercise them.
