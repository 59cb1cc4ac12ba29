# A migration of release 0.4 could not be resumed if `pg_database_owner` owned a table

- **Found by:** An independent tester of the recent fixes to the tools (a model).
- **Symptom:** Every command reported that the schema of the source had changed.
- **Cause:** Release 0.4 stored no owner for such an object, so the present one counted as new.
- **Fix:** It does not for a table, a sequence or a type. For a view it does, since release 0.4 left that with a superuser.
- **Test:** `TestMigrationOfVersion4IsResumed`.
- **Cost:** None.
