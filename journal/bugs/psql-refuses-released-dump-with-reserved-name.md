# psql did not load some dumps of d01c3c0

- **Found by:** an independent reviewer of recent fixes (a model).
- **Symptom:** A table or sequence named like a system relation, such as `pg_class`, lost its rows or its value. An owned sequence with another schema or owner was refused, as were a column `xmin` and an enum named like a table.
- **Cause:** System relations had begun to precede `public`, and old dumps omit that schema. The rest was refused [so that PostgreSQL could load every dump](postgres-refuses-dump.md).
- **Fix:** `COPY FROM`, `ALTER TABLE`, `CREATE INDEX`, `REFERENCES` and the sequence functions, which can only fail for a system relation, take the relation that it hides. The owned sequences are accepted again, and `ordex dump` names the objects that PostgreSQL will refuse.
- **Test:** `TestObjectsThatPostgresRefusesAreRestoredAndReported`, `TestOwnedSequenceKeepsItsSchemaAndOwner`, `TestRestoreOfUnqualifiedSystemRelationName`.
- **Not fixed:** For the two names, psql needs `SET ordex.dump_mode = on`, which is an upgrade step and the error's hint. `ordex restore` needs nothing. A server cannot tell an old dump from a migration, since psql drops the header line. `psql_refuses_released_dump_with_reserved_name.py` in testing/knownbugs shows it.
- **Failed attempt:** Accepting the names again, with a warning from `ordex dump`, let every new schema break the promise that PostgreSQL loads a dump.
- **Cost:** None for the open part, since nothing changed.
