# An owner created objects without CREATE on the schema

- **Found by:** An independent tester of clients (a model). Release 0.4 has it too.
- **Symptom:** The owner of a table or a view ran `CREATE INDEX`, `ADD UNIQUE`, `ADD PRIMARY KEY`, `ADD GENERATED` and `CREATE OR REPLACE VIEW`, for which PostgreSQL gives 42501.
  Conversely, `TRUNCATE ... RESTART IDENTITY` needed the owner of a table without a sequence.
- **Cause:** Only a new entry of the catalog checked the schema, and `TRUNCATE` checked the owner of every table.
- **Fix:** Those statements check the schema, and `TRUNCATE` the owner of a table with a sequence.
- **Test:** `TestOwnerNeedsCreateOnTheSchema` and `TestOnlyARestartedSequenceNeedsItsOwner`.
- **Cost:** A role that relied on it needs `GRANT CREATE ON SCHEMA`.
