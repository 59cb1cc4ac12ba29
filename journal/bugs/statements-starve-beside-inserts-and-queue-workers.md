# Long statements restarted without end beside ordinary writers

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** An `UPDATE` that scanned many rows and matched few never ended beside clients that inserted and updated them. Nor did an
  update of a queue beside `SKIP LOCKED` workers, or a backfill with `ON CONFLICT` beside plain inserts.
- **Cause:** A statement paused other writers only after attempts that had written 1,024 rows. The pause exempted inserts, `NOWAIT` and
  `SKIP LOCKED`, which can all restart it.
- **Fix:** Any statement that has met conflicts for a second pauses updates. After two more conflicts, the pause covers all writers, from
  cluster version 5 on. `SKIP LOCKED` waits for it as for a table lock: skipping every row would report an empty queue.
- **Rejected:** Counting waits for rows toward that second. An independent tester showed that slow workers of a queue then paused its table.
- **Test:** `TestUpdatePause/a small update that keeps restarting pauses all writers` in `sql/transaction`.
- **Cost:** Those writers wait for the statement's last attempt.
