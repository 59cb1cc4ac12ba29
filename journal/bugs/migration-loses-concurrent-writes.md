# A migration lost concurrent writes

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** A transaction renamed a table or added a column, copied the rows, and dropped the source. A row that another
  session inserted between the copy and the commit was gone, although both committed.
- **Cause:** Only a change that scanned the table itself locked it and made the commit require that nobody had written it.
- **Fix:** After each schema statement that is not alone, the transaction locks, in ID order, every table whose writers its commit
  would invalidate, and meta refuses the commit if the table was written after the lock. At a fixed snapshot the requirement moves
  back to the snapshot only if a later query reads the table. A table that was copied before it was locked, and is then dropped or
  truncated, must be unwritten since the copy.
- **Test:** `TestConcurrentSchemaChanges` in `sql/transaction`: "a writer waits for a migration", "a migration fails if its copy
  missed a write", "a migration without a copy ignores writes".
- **Cost:** Writers wait for every migration of several statements, as in PostgreSQL. Each locked table adds an advisory lock, a
  commit and a snapshot to the migration. Altering 300 tables in one block took 2.9 and 2.8 s, against 0.09 s before (single runs
  on a shared machine). A copy that precedes the lock gives 40001 on a busy table, where PostgreSQL
  loses the rows.
- **Rejected:** Requiring no writes since the snapshot for every change at REPEATABLE READ would fail each ADD COLUMN on a busy
  table. Taking no lock there would let a TRUNCATE remove rows that were inserted after it.
