# An owned sequence in another schema, or of another role, did not restore

- **Found by:** `TestRandomSchemasAreRestored`.
- **Symptom:** The restore failed with 55000, or gave the sequence to the owner of its table.
- **Cause:** `SET SCHEMA` and `OWNED BY` permitted both states. PostgreSQL refuses them, and the dump assumed that they did not exist.
- **Fix:** Both are refused as in PostgreSQL. For existing sequences, `ordex.dump_mode` permits them, and the dump names the owner. All owners now precede the grants.
- **Test:** `TestOwnedSequenceKeepsItsSchemaAndOwner`.
- **Cost:** PostgreSQL refuses the dump of such an existing sequence until it is moved back or gets `OWNED BY NONE`.
- **Later:** This caused a regression, and was partly replaced: see [bug-psql-refuses-released-dump-with-reserved-name.md](psql-refuses-released-dump-with-reserved-name.md).
