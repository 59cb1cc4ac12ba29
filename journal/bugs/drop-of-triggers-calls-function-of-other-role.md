# The removal of inactive triggers called a function of another role

- **Found by:** An independent tester of recent fixes (a model). No release has it.
- **Symptom:** A role with `CREATE` on the schema `public`, as all have in PostgreSQL 14, created `format(text, name, regclass)`. The `CALL ... drop_triggers()` that `cutover` printed ran it, and so made that role a superuser.
- **Cause:** [The procedure](drop-of-fence-exhausts-lock-table.md) commits, so it can have no `SET` clause, and used the caller's `search_path`.
- **Fix:** It runs `SET LOCAL search_path` before each of its queries. Event triggers still get the caller's.
- **Test:** `TestLargeFenceIsDroppedWithinLockTable`, seen to fail without the fix.
- **Cost:** None.
