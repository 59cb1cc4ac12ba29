# A write stored a parameter of the former type

- **Found by:** An independent tester of clients (a model).
- **Symptom:** A write that was in flight during `ALTER COLUMN ... TYPE timestamptz USING ...` stored a time that was two hours off.
- **Cause:** [An earlier fix](widened-column-breaks-prepared-parameters.md) keeps the inferred types, as PostgreSQL does. There a lock also keeps them valid until the transaction ends. Here the restarted statement cast the old value.
- **Fix:** If another transaction changes the types that the current one has inferred, text is parsed again. A binary value, or types that the client has seen, give 40001.
- **Test:** `TestParametersBesideTypeChange` in `sql/transaction`.
- **Cost:** A portal keeps 32 bytes for each parameter. Not timed. A statement from an earlier transaction still gets a cast, as in PostgreSQL.
