# A repeated failback left the inactive triggers of a large fence

- **Found by:** An independent tester of recent fixes (a model). No release has it.
- **Symptom:** `failback` was killed just after the source accepted writes again. Its repetition failed with "the source has no subscription", and the triggers stayed.
- **Cause:** It recognized an unfinished failback by the fence's schema, but [the triggers of a large fence](drop-of-fence-exhausts-lock-table.md) are dropped after that.
- **Fix:** Their schema counts too.
- **Test:** `TestLargeFenceIsDroppedWithinLockTable/repeated_failback`, seen to fail without the fix.
- **Cost:** One more query.
