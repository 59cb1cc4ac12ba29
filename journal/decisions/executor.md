# The executor: one goroutine, one lookup operator

## Problem

A page may cost about 40 µs of CPU in total. On the development machine, waking a sleeping thread costs 10 µs when the
cores are busy and over 100 µs when they are idle, so the number of goroutine hand-offs per query decides the result.
The executor must also overlap the reads of all stages, keep exact order, and stay within a byte budget.

## Options

| Option | Assessment |
| --- | --- |
| A goroutine per stage, joined by channels, and workers for fetches | Not built. `history` has four lookups, so at least eight hand-offs per query, which alone exceeds its budget. It also needs a stop protocol for blocked workers. |
| Column batches between operators | Not built. Pages have 20 to 60 rows, and each row is decoded once and encoded once, so batches would add a copy and save few calls. |
| Non-blocking pull over one shared row, on the session's goroutine | Chosen. An operator returns "pending" after starting its read-ahead, and the query waits in one place. |

Only the chosen design was measured (see [its figures](../measurements/released-figures.md)); the other two were rejected by arithmetic.

## Outer joins and subqueries

A left join through a secondary index is two lookups, and only after the second is it known whether the outer row has a
match. A left-join flag on the lookup cannot express that, and LATERAL with LIMIT would need yet another operator.
Instead each outer row is followed through the inner steps by a group-end event. Every operator then works per group, the
whole query is the outermost group, and left, semi, anti, lateral and scalar subqueries are one 40-line operator.
The cost is one more window position per outer row.

Known weakness: under a per-group LIMIT with a filter after the fetch, a group that needs a second index page is read only
when it reaches the head, so such groups cost a round trip each.

## Sizing reads under LIMIT

The first design passed a row count up the chain before every pull, with a learned selectivity per filter. The factors
compounded across stages. The kept design has one bit, required or speculative, and each lookup learns a single factor:
times 1.2 if an execution needed a second page, and a little less than 1 if not.

That second factor was 0.98, so each lookup fell short in one execution of ten. On 300 machines, where a round trip took
10 ms, about 30% of `seller_page` queries needed further stages. The rate now follows from the query's longest wait and
the size of the page. In a simulation of 25 rows at a pass rate of 20%, it settles at 10% for 0.3 ms and at 0.5% for 10 ms.

Any reply that stopped early used to count as a shortfall, also at a store's work limit. A larger page then met that limit
more often, so the factor ran to its maximum: a filtered scan cost the stores 2,100 to 2,600 µs, and 420 µs once only a
full page counted.

## Repeated join keys

A page of 96 or more points reads a repeated key once. For the shop's export, whose products follow Zipf, three alternated
runs of 3 million rows took the stores 1.65 to 1.79 s of CPU against 1.87 to 2.11 s. The gateway's 2.7 to 3.0 s did not
change measurably, nor did the rate of one export, which its one goroutine limits to about 1 µs per row. No function has
more than 9% of that, so 3 million rows/s would need the stages on separate cores.

## Mistakes

- **A livelock at the edge of the budget.** A speculative page was admitted at its estimated size and then raised to a
  64-byte minimum. That reservation reclaimed the head of a later stage, which requested it again and read ahead again.
  The first 1,500 random plans passed; seed 8162 never ended. Speculative pages now never reclaim. 30,000 seeds pass.
- **Read-ahead in crumbs.** With 25 KB rows and a 4 MB budget, read-ahead sent a request whenever one row's memory
  became free: 660 batches for 2,000 rows. A smaller margin per page gave 441. Waiting until a quarter of the window is
  free brought it under the test's ceiling of 400.
- **One range per round trip.** A span was read range by range. On 30 machines, CREATE INDEX on an empty table of about
  10,000 ranges read 323 ranges a second, and the schema was not ready after 50 s. A span whose replies keep stopping
  before their byte cap is now divided at its next range boundaries, doubling up to 256 parts that are read in parallel.
  The same schema was then ready in under 20 s. The parts are ordinary positions, so the window needed no new state.
- **Undercounted positions.** With 1,000 stalled exports the live heap was 363 MB against 243 MB reserved, mostly the
  client's per-key bookkeeping. The charge per position went from 256 to 384 bytes.
