# A migration lost the write of a transaction that had also changed the table

- **Found by:** An independent tester of the core (a model), with a random load of schema changes and a ledger invariant.
- **Symptom:** A migration copied a table. Another transaction ran ANALYZE, COMMENT, GRANT or CREATE INDEX on it, inserted a row, and
  committed. The migration dropped the table and committed, and the row was gone.
- **Cause:** [The check of copies](migration-loses-concurrent-writes.md) asks meta for the table's last write. A commit named only the tables that it
  had written and not changed, since the catalog change checks the versions of the others. A rewrite, a TRUNCATE, an import or a new table
  of the same name was not a write either.
- **Fix:** A commit also names the changed tables that it has written. A DROP or TRUNCATE of a copied table gives 40001 if another transaction
  has since invalidated the table's writers, or has put another table under its name.
- **Test:** `TestCopiedTables` in `sql/transaction`.
- **Cost:** No new message. Another session's ADD COLUMN or CREATE INDEX between the copy and the DROP now fails the migration. PostgreSQL would
  make the first wait, and let the second pass. A gateway of d01c3c0 still omits the table from its commits.
