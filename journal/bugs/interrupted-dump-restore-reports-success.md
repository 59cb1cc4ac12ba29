# An interrupted restore of a dump reported success

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** Ctrl-C during a refresh left unpopulated views, and the exit status 0.
- **Cause:** Every error of a refresh became a warning.
- **Fix:** Only an error of the view's query does. Any other fails the restore, which drops what it created. The database's settings follow the refreshes.
- **Test:** `TestInterruptedRefreshFailsRestore`.
- **Cost:** After such a failure, the public schema and the administrator keep the privileges and settings of the dump.
