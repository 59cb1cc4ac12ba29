# SKIP LOCKED skipped an unlocked row that had changed

- **Found by:** A review of the documented differences (a model).
- **Symptom:** A statement that waited or ran for a while skipped a free row that had been updated since its snapshot. PostgreSQL
  returns it.
- **Cause:** The store skipped every key with a version above the snapshot, because a restart in a busy queue meets the next such
  key.
- **Fix:** The locks are tried at a fresh timestamp, so only a row that is locked during that call is skipped. A locked row that
  has changed since the snapshot restarts the statement. After two restarts it skips such rows as before: each was locked at some
  time during the attempt.
- **Test:** `sql/transaction/testdata/queues.txt`: "SKIP LOCKED takes a row that changed while the statement waited".
- **Cost:** A snapshot call for each batch, a second prepare if anything has committed meanwhile, and up to two restarts.
  With 16 workers that each claim one job per statement, alternating runs of 4 s gave 613, 605 and 588 jobs/s before, and 406, 399 and
  374 after, on a shared machine with a load average near 78.
- **Rejected:** Without the bound, the workers of a queue whose query is slow would restart for as long as any other commits.
