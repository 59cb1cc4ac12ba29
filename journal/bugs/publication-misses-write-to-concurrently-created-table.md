# A new publication misses a write to a table that is created during its commit

- **Found by:** The developer of the fixes to logical replication (a model), as what they leave.
- **Symptom:** A table was created and written during `CREATE PUBLICATION ... FOR ALL TABLES`. The writer then wrote an older table, and committed after the
  publication. The slot had one of its two inserts.
- **Cause:** The publication locks the tables of its last catalog check, so it does not wait for the writer of a later one, which logs no event. A
  publication for a schema has the same gap, and one that a physical restore adds waits for no writer.
- **Fix:** The commit of such a publication requires the tables of its last check, by a hash of their IDs and names. A restore takes the same locks.
- **Test:** `TestPublicationWaitsForWriterOfConcurrentlyCreatedTable`, `TestRestoreOfPublicationWaitsForWriters`.
- **Cost:** A table that is created, renamed or dropped during that commit gives it 40001, and until `admin upgrade` so does any change of the catalog. A single statement is repeated by itself.
