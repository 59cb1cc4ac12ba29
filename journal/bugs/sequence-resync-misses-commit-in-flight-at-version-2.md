# Sequence resync misses commit in flight at version 2

- **Found by:** A developer (a model).
- **Symptom:** `ALTER SEQUENCE ... RESTART` with `setval` to a column's maximum can repeat the ID of a transaction whose gateway is cut off during its COMMIT, across an election of meta.
- Cause: at cluster version 2 a commit cannot list its sequences, so `checkUsedSequences` (internal/gateway/sql/transaction/sequence_locks.go) runs once, before the commit is sent. Version 3 has meta check it. The journal has the options that were rejected.
- **Failed attempt:** In 2581094 the leader of meta checked the commit, and logged an ordinary abort ahead of it. The script passed, but the gateway had to send new fields, and the log to store them, at cluster version 2. New messages wait for version 3, so it was reverted.
- **Open** until `admin upgrade`, which ends the bug. **Cost:** None.
- **Test:** `sequence_resync_misses_commit_in_flight_at_version_2.py` in testing/knownbugs, an expected failure.
