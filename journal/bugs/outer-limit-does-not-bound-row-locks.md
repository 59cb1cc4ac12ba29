# An outer LIMIT did not bound the locks of a subquery

- **Found by:** The developer (a model) of [an earlier fix](exists-with-skip-locked-locks-all-rows.md).
- **Symptom:** `SELECT * FROM (SELECT ... FOR UPDATE SKIP LOCKED) j LIMIT 1` locked 1,056 rows, so other workers found an empty queue. A WITH query
  with two uses, and the inner side of a hash join, locked all their rows, also without `SKIP LOCKED`.
- **Cause:** A batch of locks was sized only by the subquery's own LIMIT. Lookups pulled rows ahead, and shared results and hash tables were completed first.
- **Fix:** If later steps may stop early, the first batch has the size of their demand. After that, only a required pull locks, one row at a time, and from the 64th on
  one for each 32 so far. A shared result or hash table with locks is filled as it is read. A subquery's keys do not drive a page that reads such locks.
- **Test:** `TestSubqueryLocksOnlyRowsThatAreRead` in `sql/session`.
- **Cost:** Complete scans keep their batches. With `SKIP LOCKED`, a LIMIT that a filter never meets took 1.2 and 1.5 s for 2,000 rows on an overloaded machine, and under 0.5 s before.
  If a join multiplies rows, the first batch can lock up to the LIMIT's count without need.
- **Rejected:** One lock for each round trip is exact, but takes a logged write for every row of a long search.
- **Not attempted:** A cursor or portal locks its whole result at once, as docs/sql.md has always said. A changed row restarts the whole statement, which is
  impossible once the client has a row.
- **Remains:** [Windows, and a correlated WITH query with two uses](window-over-locking-subquery-locks-all-rows.md).
