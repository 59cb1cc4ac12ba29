# Intersecting two indexes

**Problem.** Two help desk queries cost 6.6 and 11 times PostgreSQL's CPU from disk. Each has conditions on two indexes, and fetched one to
four thousand scattered rows to return a few. PostgreSQL intersects two bitmaps, and reads under 70 heap pages.

**Design.** Where the preferred plan fetches rows to test a condition that another index serves with at most 20,000 entries, the planner puts an optional step
before the fetch. That step reads the other index into a Bloom filter of primary keys, and drops the entries that the filter lacks. The fetch still tests the condition,
so the step can start late, give up for memory or size, or never run. It keeps the order, so a `LIMIT` still stops the scan.

The step decides at run time, since the estimates of two combined conditions are the least reliable ones. An entry costs about 0.4 µs, a cached
fetch 1.5 and one from disk 10. The filter is built when the step has passed as many rows as the other index has entries, or at once if earlier
executions passed an eighth of that on average. It stops at twice the expected size.

CPU µs per query, in single runs on a busy machine, where PostgreSQL's figure also varied:

| Query | Before | In every competing plan | In the preferred plan | PostgreSQL |
| --- | --: | --: | --: | --: |
| escalated of a tenant | 6,780 | 1,480-2,030 | 1,270 | 1,900-3,020 |
| unassigned queue | 19,200 | 2,790-3,270 | 3,270 | 910-1,570 |
| newest of a status | 7,010 | 1,970 | 1,400 | 2,710-4,780 |
| newest escalated | 1,600 | 3,110-3,430 | 1,530 | 940-1,270 |

## What failed

- **The step in every competing plan.** A losing scan by date built the filter, was granted more keys for it, and then won with 11,500 keys where the preferred plan
  needs 1,200. It also broke the bound on regret for a generated query.
- **A multiplicative hash for integer keys** removed a tenth of the gateway's profile, which was within the noise of the total.

The keys of the second index are not charged to the plan's meter, and a finished filter raises that meter's limit. A repeated statement can therefore read
more keys than [I25](../../docs/architecture.md#invariants) would allow it otherwise, for less CPU.

## What remains

`unassigned queue` reads 7,700 entries and 35 rows. PostgreSQL reads 9,200 entries, at a quarter of the cost each, because they stay in one process.
Only an intersection inside a store would match that, and two indexes are rarely in one store.

`users of a country` filters an ordered scan, and needs about 480 rows for 20. Its learned first page grew to 950 fetches and 1,280 entries, since
queueing at saturation looked like a slow network. Pages above 256 rows now get a smaller margin and a smaller second page: 800 fetches and 930 entries, but
8.1 requests instead of 6.8, and the CPU did not change measurably. Its table fits both systems' caches, where a fetch costs PostgreSQL 0.7 µs.

`account by email` is two round trips and a snapshot for one cached row, and varies between 1.7 and 2.6 times PostgreSQL's CPU from run to run.
System calls are 40% of the gateway's profile, and the snapshot call costs it 8% besides meta's 9 to 18 µs. Nothing was changed for it.
