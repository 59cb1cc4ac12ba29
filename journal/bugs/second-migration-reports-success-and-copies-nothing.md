# A second migration reported success and copied nothing

- **Found by:** An independent tester of migration (a model).
- **Symptom:** After a failback, or with another source, `start` and `cutover` exited with 0.
- **Cause:** Both took the finished state as success, without a look at the source.
- **Fix:** They succeed only while the source still has the triggers of this cutover. A failback has a phase of its own, after which `cancel` clears the target.
- **Test:** `TestMigrationAfterFailbackCopiesAgain` and `TestSourceRefusesWritesAfterCutover`.
- **Cost:** None.
