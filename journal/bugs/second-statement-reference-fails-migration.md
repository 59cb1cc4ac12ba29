# A migration failed after it had read a referenced table

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** At REPEATABLE READ, a later `CREATE TABLE ... REFERENCES parent` and a query of the parent gave 40001 at the commit if another child had gained a row.
- **Cause:** Any query of a changed table at a snapshot before its lock required that nobody had written it, although a new reference discards no write.
- **Fix:** The requirement starts only if the transaction changes the parent in another way.
- **Test:** `testLaterReferenceToleratesWrites`.
- **Cost:** None.
- **Rejected:** Locking the parent at once would again abort the writers of its other children.
