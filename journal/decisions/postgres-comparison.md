# Finding wrong answers by comparison with PostgreSQL

## Problem

Hand-written expectations share their author's misunderstandings. `internal/testing/differential` instead asks PostgreSQL 18.

## Design

- **Errors and plans are tested apart.** Which row reaches a failing expression depends on the plan, so random queries
  use only expressions that cannot fail. Expression templates test the failures, one expression at a time.
- **Small, overlapping value sets.** Every type of a family has 0, 1, 2 and its own extremes, so joins across types match.
  About 44% of random queries return rows.
- **Ties are allowed, not avoided.** Ending every ORDER BY with the primary key would hide the plans that rely on a partial
  order. With ties, the sort keys must match in sequence, and the rows must come from PostgreSQL's unlimited result.
- **Structure and constants have separate seeds,** so a query repeats with other constants and meets its cached plan.

## What it found

The first run of the expression templates differed on 19 of about 100.

| Difference | Cause |
| --- | --- |
| `interval '1' day` gave `00:00:00` | The plan cache made `'1'` a parameter, which was parsed without the unit. A silent wrong answer from two correct parts. |
| `ln(5e-324)` gave -709 for -744 | Go's `math.Log` on amd64 mishandles subnormal numbers |
| `1e23` printed as `1e+23` | PostgreSQL avoids text exactly halfway between two floats, and Go does not |
| `'2000-01-01'::interval` was accepted | Read as years, months and minus one second |
| `string_to_array(x, NULL)`, `'240105 BC'`, NaN's bits, several SQLSTATEs | Misreadings of PostgreSQL's behavior |
| A subquery in a `CASE` branch that was not taken raised 21000 | Found by the scripts. The planner now guards it. |

Random queries found no difference: 87,208 queries on 350 schemas at `f2ed32c`, 23,880 on 100 at `42eae54` with schema
changes and COPY added, and 72,987 on 300 at `67670d5` with the caches on. To learn whether that meant anything, coverage was measured (97% of the optimizer's statements, 96%
of span derivation, 88% of the executor), and bugs were planted. The default run of 6 schemas caught all seven:

| Planted bug | Schemas that failed |
| --- | --: |
| A descending key ignores NULLS FIRST | 3 |
| -0 and 0 have different keys | 4 |
| An integer key takes 5.5 for 5 | 5 |
| The store evaluates ALL as ANY | 5 |
| A row comparison with NULL is inclusive | 5 |
| Any filter on a left join's inner side makes it an inner join | 6 |
| A reply with no rows and a resume key ends its span | 6 |

## COPY files

71 variants of one CSV file (line endings, encodings, delimiters, titles, date and number spellings) were loaded through psql.
None was misread, except that spaces around text are kept, as CSV requires. Reading the rejections showed one hole: had all
columns been text, a title line would have been skipped as the header and the real header loaded as a row. That is now refused.
UTF-16 is refused rather than converted, because psql cuts lines at zero bytes before the server sees them.

## After the fixes to the planner

At 75871b6, `-run /PlanShapes -shape-schemas 10 -shape-queries 2600 -multi-pass-interval 400 -shape-timeout 2s` with the new seeds 810000, 810100, 810200 and 810300
compared 103,669 queries and found no difference. On the busy machine, 611 more timed out and 317 exceeded their budget.
