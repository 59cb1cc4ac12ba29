# A second start failed with a duplicate schema

- **Found by:** The developer of the fixes to migration (a model).
- **Symptom:** Of two simultaneous `migrate start`, one could end with `schema "ordex_migration" already exists`, even if the other had ended.
- **Cause:** It looked for the state before the other committed that.
- **Fix:** It then loads that state, and waits for the lock as a later `start` does.
- **Test:** `TestStartResumesMigrationThatAnotherHasJustCreated`.
- **Cost:** None.
