# A sort in passes lost and repeated rows

- **Found by:** An independent tester of the executor (a model).
- **Symptom:** A LIMIT or DISTINCT ON between a large grouping and a large sort gave wrong counts, depending on the budget.
- **Cause:** The order of the groups depended on the division into passes, and so on the memory that the outer sort held. Each
  outer pass then kept other rows.
- **Fix:** Where that order decides the rows of a repeated input, the groups come by hash partition and then by first appearance,
  which is the same for every division. Nothing is repeated after a sum of distinct floats.
- **Test:** `TestStableGroupOrderIsTheSameForAnyNumberOfPasses` and `TestGroupsHaveAStableOrderIfItDecidesTheRowsOfAPass`. The
  random nested queries find it in d01c3c0.
- **Cost:** One hash and 4 bytes for each such group, and another order of groups that have no ORDER BY. Not timed.
- **Rejected:** Refusing the outer passes gives 53200 for queries that fit. Remembering the first division fails when a later pass
  has less memory.
- **Remains:** [Nested passes multiply the reads](nested-passes-multiply-reads.md).
