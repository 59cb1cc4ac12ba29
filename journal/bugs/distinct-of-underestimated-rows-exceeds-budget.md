# An underestimated DISTINCT exceeded the budget

- **Found by:** The developer of the memory fixes (a model).
- **Symptom:** DISTINCT gave 53200 if the planner expected under 50,000 rows and got too many, or if it had a large LIMIT.
- **Cause:** The streaming form, which keeps the order of its input, had one pass.
- **Fix:** When its keys outgrow the budget, it reads the input once for each share of the hash partitions, and sets a bit for the first row of each key.
  A last pass emits the marked rows that it has not emitted yet, so the rows and their order do not depend on the memory.
  The index of a row must be the same in each pass, so the stores stop dropping duplicates, and an earlier grouping gets a stable order.
  A checksum of the keys turns a difference between two passes into an error.
- **Test:** `TestUnderestimatedDistinctGivesSameRowsUnderSmallBudget`, which also fails if the stores keep dropping duplicates, and `TestPassesGiveTheRowsOfALargeBudget`.
- **Cost:** Without a LIMIT, the passes start at five sixths of the budget, as for a grouping, so a query that just fitted now reads its input at least four times.
  They hold a bit for each input row. A hashed grouping before a DISTINCT emits its groups in another order.
  Passes multiply with those of a grouping: two such queries over 150,000 rows, which gave 53200 under 4 MB, took 22 s and 42 s on an overloaded machine.
  On that machine, 5 million rows with 1,000 keys took 0.67, 0.77 and 0.48 s, alternating with 0.65, 0.68 and 0.63 s before the fix.
- **Failed attempt:** Using the blocking form everywhere gave 53200 for two queries over wide rows that worked.
