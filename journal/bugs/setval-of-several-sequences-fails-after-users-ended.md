# setval of several sequences fails after their users have ended

- **Found by:** An independent tester of the sequence fixes (a model).
- **Symptom:** After ALTER SEQUENCE, a query with a `setval` in each row gives 40001 although no user remains. d01c3c0 succeeds.
- **Cause:** The check always asked for a second attempt, which a query gets only before its first row.
- **Fix:** It asks only if meta has a write of the query's tables after its snapshot.
- **Test:** `TestSetvalAfterRestartFailsOnlyForMissedWrites`.
- **Cost:** One more call to meta. A row after the first still gives 40001 if a user remained at the ALTER and the tables are written during the query.
- **Failed attempt:** The timestamp at the query's start can be a tentative one, from before those writes. The check uses the confirmed one.
