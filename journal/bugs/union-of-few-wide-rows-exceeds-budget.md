# A UNION of few wide rows exceeded the budget

- Found by: an independent tester of the remaining known issues (a model).
- Symptom: a UNION of 30,000 rows of 3 KB got 53200.
- Cause: the planner chooses the streaming `Distinct`, which has no passes, by the number of rows alone, and that kept each key whole.
- Fix: it keeps the SHA-256 digest of a key of more than 96 bytes, so 50,000 rows of any width fit the default budget. Passes were rejected: they would change the order in which rows stream.
  A `Distinct` that gets several times the estimated rows can still get 53200.
- Test: `TestWideRowsGiveSameResultUnderSmallBudget`.
- Cost: one digest for each row with a long key (not timed).
- Failed attempt: an Aggregate, which has passes, in place of every `Distinct` without a `LIMIT` or an order. A million underestimated rows then fit. But 53200 returned
  for 30,000 rows of 3 KB with a volatile input, and for 5,000 under a budget of 3 MB, since neither allows passes.
