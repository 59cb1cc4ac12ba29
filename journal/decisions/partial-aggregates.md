# Partial aggregates in the stores

## Problem

`count(*)` of a whole table cost 2.5 to 3.5 times PostgreSQL's CPU, against a limit of 2. Every entry was copied into a
reply, sent and decoded only to be counted.

## Options

| Option | Assessment |
| --- | --- |
| A new kind of request that returns aggregates | Not built. It would need its own resume points, byte caps, hedges and caching, and groups have no bound on their size. |
| Counts kept per range | Not built. They answer only `count(*)` without a filter, and only at the newest timestamp. |
| A store may combine entries of an ordinary span reply | Chosen. |

A reply holds the first entry of each group as usual, followed by the partial result of the later ones. A store that
lacks capacity, meets a large value or is one version behind just sends entries. So the rules for progress, caps and retries
did not change, and the rows keep their order. The group key is every column that a later step reads, so the same
mechanism serves `DISTINCT`, `FILTER`, `count(DISTINCT x)`, sums of expressions, and joins before the aggregate.

Sums of floats are left to the gateway: their last digits would otherwise depend on where a reply ended.

Grouping by every column that a later step reads combines nothing for `date_trunc('day', created_at)`. So the stores now also evaluate
expressions, with the gateway's own evaluator, for filters, group keys and arguments. Those that depend on the time zone go to the stores only in UTC sessions.

## Measurements

CPU ms per query, gateway plus stores, from single runs on a machine with much other load. The stores' share varied by up to
a factor of 2 between runs of one binary, so only the gateway's column is a clear result. It includes about 5 ms of idle cost.

| Query | Before | After | PostgreSQL |
| --- | --- | --- | --: |
| `count(*)` of 400,000 rows | 38 + 111 | 7 + 74 | 27 to 35 |
| Three aggregates by status, 300,000 rows | 77 + 135 | 9 + 100 | 87 |
| The same through a join | 167 + 182 | 9 + 91 | 81 to 111 |
| `sum(CASE ...)` | 74 + 65 | 7 + 57 | 27 to 30 |

## What remains

In the benchmark, with three alternated runs each time, `count(*)` of 500,000 rows cost 2.08 times PostgreSQL and, 15 minutes
later on the same shared cores, 4.05 times, in runs of 114 to 308 ms whose spread was not explained. The limit of 2 is not met.

Counting costs a store about 170 ns per entry, of which 56% is Pebble's iterator. PostgreSQL
needs 70 to 100 ns, so Pebble alone is at its level. Comparing versions without a copy of the encoded key took that step
from about 14% to 8% of the profile. Going much further needs a key schema of our own for Pebble's blocks, which
is a new stored format.
