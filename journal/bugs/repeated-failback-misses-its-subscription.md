# A repeated failback failed after its last step

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** After a complete `failback`, as one that is killed just before it exits, the next failed with "the source has no subscription". The manual says to repeat an interrupted command.
- **Cause:** Only a remaining fence marked a failback as recorded but unfinished.
- **Fix:** If Ordex has recorded a failback to this database, and neither its slot, the subscription nor the fence exists, the command says so and succeeds. It changes nothing.
- **Test:** `TestCompletedFailbackCanBeRepeated`, seen to fail without the fix.
- **Cost:** See [the check of the database](repeated-failback-accepts-other-database.md).
