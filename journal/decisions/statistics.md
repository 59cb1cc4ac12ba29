# Statistics without ANALYZE, and plans that depend on values

## Problem

About 90 application queries on three new schemas with skewed data were loaded without `ANALYZE` and compared with an
analyzed PostgreSQL 18. Every answer was right, and several plans were catastrophic. Two of the schemas are now
`messaging` and `helpdesk` in `internal/testing/benchmark/schemas`.

The figures are server CPU µs per query from single runs of 0.5 s with 16 clients, 3 stores and 5 cores, on a machine with
much other load. They show orders of magnitude; differences under a factor of 2 are noise.

| Query | Before | After | PostgreSQL | Fixed by |
| --- | --: | --: | --: | --- |
| `status = 'closed' ORDER BY created_at LIMIT n`, 99% closed | 496,000 | 158 | 91 | Common values |
| The same with `status = $1` for rare and frequent values | 260,000 | 1,630 | 1,900 | A plan per class |
| `status = 'closed' AND priority = 3 AND agent_id = $1` | 108,000 | 136 | 253 | A sample |
| `tenant_id = $1 AND requester_email = $2` | 17,400 | 88 | 76 | A sample |
| `conversation_id = $1 AND sender_id = $2`, both skewed | 4,850 | 124 | 522 | A plan per class |
| Tickets with a tag of a given name, by ID | 12,400 | 2,090 | 1,620 | A lower floor on matches |
| `created_at > $1 ORDER BY id LIMIT n`, 90% in range | 129,000 | 134 | 75 | Histograms |
| `($1 IS NULL OR agent_id = $1) AND ($2 IS NULL OR status = $2)` | 332,000 | 110 | 223 | Resolving null tests |

The last two were first measured with samples and common values already in place.

## Where the estimates live

| Option | Assessment |
| --- | --- |
| Run `ANALYZE` automatically | Not built. It changes the table's version, so a user's schema change could fail with 40001 at random, and two in a row would abort a long COPY. Each run also makes every gateway plan everything again. |
| Race two plans, or switch plans after reading N entries | Added later, for pages: see [competing plans](competing-plans.md). |
| Each gateway samples into its own memory | Chosen. No stored state and no conflict. Each gateway pays for its own samples, and gateways can differ. |

No query waits for a sample: the wait would appear as a latency spike after every restart, and under a store failure.
`--disable-sampling` restores plans that change only with the catalog.

The old `ANALYZE` sent every row of its ranges to the gateway. The stores now drop the rows whose key hash has too few
leading zeros, and the gateway asks for one more zero whenever its sample is full. That needs no row count beforehand.

An automatic sample can be from the middle of a load through another gateway. A slow plan is then corrected within
seconds, but a plan that buffers too much would fail with 53200. So such a table counts as twice its size, and
a statement that runs out of memory changes to a plan that streams.

## Plans per value

Planning for each execution, as PostgreSQL does at first, costs 80 to 330 µs ([plan cache](plan-cache.md)), which is more
than most pages. Instead the planner records which values it would have liked to know, each execution puts them in classes a
factor of 4 wide, and each combination of classes gets a plan. The first-page sizes are
learned per plan, so frequent and rare values also stop sharing those.

Which values matter depends on earlier ones: with `$1 IS NULL OR a = $1`, the frequency of `$1` matters only if it is not NULL. So the planner
records its questions in the order asked, and the cache is a decision tree of them. The first version had a flat list and kept the first 32 plans
for ever, so a search form with more combinations planned the rest without their values.

## Wrong guesses

- **More knowledge cannot hurt.** With statistics, a join of all tickets with their tenants went from 132,000 to 428,000 µs.
  A factor of 3 against whole-table scans, meant for tables of unknown size, made the planner fetch every row through an
  index. The factor now applies only to tables that are not known to be large: 102,000 µs.
- **A lookup finds at least 0.05 rows.** That floor protects guesses, but it told the planner that one tag in 20 has a given
  name when it knew of 200 tags.
- **An entry costs 0.1 µs to scan.** It is 0.15 to 0.25, and with 0.1 a scan of 20,000 users beat 1,000 ordered fetches.

## Left as it is

Columns are assumed independent, and rows that pass a filter to be spread evenly along an index. Histograms cover numbers
and times in the first column of an index. For a table of over a million rows they come from the first rows of 64 ranges, and
from the table's last rows, without which the newest week looked empty.
