# An open COMMENT fails a later migration

- **Found by:** The developer of the table lock fixes (a model).
- **Symptom:** A COMMENT or ANALYZE in a block commits after a migration has locked the table, and the migration gets 40001.
- **Cause:** They took no lock. A migration that had waited for a lock could also start again only as the first statement of its transaction.
- **Fix:** A change in a larger transaction that does not lock its table takes the shared lock, if that needs no wait. At `READ COMMITTED`, a schema statement that finds its table changed after a wait starts again within its transaction.
- **Test:** `TestMigrationWaitsForOpenChangeOfItsTable`.
- **Cost:** One call to meta for each such table. Migrations wait for an open COMMENT, ANALYZE or GRANT, and can deadlock with it where one of the two used to get 40001.
- **Rejected:** Waiting at the commit of the COMMENT would only fail it instead.
