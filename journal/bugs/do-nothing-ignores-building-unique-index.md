# DO NOTHING ignores a unique index that is being built

- **Found by:** An independent tester of the core (a model).
- **Symptom:** A duplicate in that index gives 23505.
- **Cause:** Writers maintain the index, but it is no arbiter, since it lacks entries until the build ends.
- **Fix:** After such a duplicate the statement releases its locks, waits until the index is public or removed, and restarts.
  A statement that cannot restart gets 40001. So does one whose transaction has already used the table, since the build's
  next step fails that transaction anyway.
- **Test:** `TestDoNothingFollowsOutcomeOfIndexBuild` in `sql/mutation`.
- **Cost:** A statement with a duplicate waits for the build, or for `lock_timeout`, and polls meta every 100 ms. Others do not wait.
- **Rejected:** Skipping the row at once loses it if the build fails. PostgreSQL's source does that for `CONCURRENTLY`, but a plain
  `CREATE INDEX` makes writers wait, and Ordex builds both alike. Waiting before every such statement would stop writers without a duplicate.
