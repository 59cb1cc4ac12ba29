# A change of a sequence conflicted with its own setval

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** At REPEATABLE READ, `setval`, `ROLLBACK TO` and `ALTER SEQUENCE` gave 40001 without another session. So did any `setval` that was followed by the transaction's first change of that sequence or its table.
- **Cause:** The change started from the snapshot's version, which `setval` had replaced.
- **Fix:** The transaction records each `setval`, and applies it to its own catalog before a schema statement rather than after.
- **Test:** `TestSequenceChangeFollowsOwnSetvalAtFixedSnapshot`.
- **Cost:** A REPEATABLE READ transaction keeps about 100 bytes for each `setval`.
