# A report exhausted the planner

- **Found by:** An independent tester of clients (a model). Release 0.4 has it too.
- **Symptom:** A report that reads one `WITH` query six times got 53000 on an idle gateway of 1 GiB once it had a `LIMIT`. So did query 4 of TPC-DS, and queries 11, 23, 64 and 74 got 54001.
- **Cause:** A search that had turned greedy still kept a plan for each driver, and planned an ordered variant of each subquery and a skip scan for each table.
  The report took an effort of 37,218. The slots of discarded copies also counted against the statement's limit of 50,000 columns.
- **Fix:** From an effort of 8,000, or 50,000 copied slots, the search leaves out those variants and all rewrites. The report takes 15,412. Only the statement's own columns count against that limit.
- **Measured:** All 99 queries of TPC-DS give PostgreSQL's rows on small random data. With the threshold at 0, the differential scripts and random queries pass, and pages read more keys than their test allows.
- **Rejected:** Coarser estimates of a subquery's executions, which saved nothing.
- **Test:** `TestVariantsOfAReportStayWithinLimits`, which fails without the fix.
- **Cost:** A statement past either threshold can get a slower plan (not timed). Five of those 99 are, and none of them could be planned before.
