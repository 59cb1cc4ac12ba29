# A change of type ended its connection if a child table was dropped during its wait

- **Found by:** An independent tester of the core (a model).
- **Symptom:** `ALTER COLUMN ... TYPE` panicked if another session dropped or renamed a referencing table while it waited for its lock.
- **Cause:** It lists the foreign keys before the wait, and afterwards looked each child up by its old name.
- **Fix:** It finds each key in the later catalog by the IDs of its tables, and skips one that is gone.
- **Test:** `TestTypeChangeFollowsAChildThatChangesDuringItsWait`.
- **Cost:** None.
