# KEY SHARE failed on the statement's own change

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** At REPEATABLE READ, a statement that locked rows FOR KEY SHARE in a subquery and deleted them got 40001, if a unique index had INCLUDE.
- **Cause:** The read that confirms the locked entries saw the writes of the statement itself.
- **Fix:** It sees only those of earlier statements.
- **Test:** `sql/transaction/testdata/locks.txt`: "KEY SHARE conflicts with a change of a key, but not of an included column".
- **Cost:** None.
