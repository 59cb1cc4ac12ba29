# psql did not load some dumps of d01c3c0

- **Found by:** an independent reviewer of recent fixes (a model).
- **Symptom:** A column `xmin`, or an enum named like a table, needed a setting. A table or sequence named like a system relation, such as `pg_class`, lost its rows or its value.
- **Cause:** The names were refused so that PostgreSQL could load every dump. System relations had begun to precede `public`, and old dumps omit that schema.
- **Fix:** The refusals and `ordex.allow_reserved_names` are removed, as are those of an owned sequence with another schema or owner. `ordex dump` names the objects that PostgreSQL will refuse. `COPY FROM`, `ALTER TABLE`, `CREATE INDEX`, `REFERENCES` and the sequence functions, which can only fail for a system relation, take the relation that it hides.
- **Test:** `TestObjectsThatPostgresRefusesAreRestoredAndReported`, `TestOwnedSequenceKeepsItsSchemaAndOwner`, `TestRestoreOfUnqualifiedSystemRelationName`.
- **Cost:** PostgreSQL refuses those objects, as it does from a dump of d01c3c0. No spelling gives them to both.
