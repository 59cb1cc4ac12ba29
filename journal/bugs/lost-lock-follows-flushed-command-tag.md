# The error for a lost advisory lock followed a flushed command tag

- **Found by:** An independent reviewer of [the fix for COPY](copy-reports-lost-advisory-lock-without-sqlstate.md) (a model), with four drivers.
- **Symptom:** After the loss of an advisory lock, node-postgres's `pg-cursor` dropped the 55000 and never returned. psycopg stayed in pipeline mode if it had fetched a result there.
- **Cause:** The locks were confirmed before the tag only if a Sync had already arrived. These clients send it after the tag.
- **Fix:** They are confirmed before the tag unless another request is queued. Without a Sync, the commit confirms them again.
- **Test:** `TestLostAdvisoryLocksFailSchemaChangesAndImports` in `sql/transaction`.
- **Cost:** In a session with such locks, one more call to meta for each result that the client awaits before its Sync.
