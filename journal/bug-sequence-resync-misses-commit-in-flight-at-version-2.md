# Sequence resync misses commit in flight at version 2

- **Found by:** A developer (a model).
- **Symptom:** `ALTER SEQUENCE ... RESTART` with `setval` to a column's maximum can repeat the ID of a transaction whose gateway is cut off during its COMMIT, across an election of meta.
- Cause: at cluster version 2 a commit cannot list its sequences, so `checkUsedSequences` (internal/gateway/sql/transaction/sequence_locks.go) runs once, before the commit is sent. Version 3 has meta check it. The journal has the options that were rejected.
- **Fix:** The commit carries the gateway's registration and the catalog version of its check. If both are outdated, meta's leader logs an ordinary abort ahead of it (`meta/commit_checks.go`), so members of both builds reach the same state. A list of users first waits for the accepted commits.
- **Test:** `TestCommitInFlightAtVersion2FailsOnlyAfterResetOfItsSequence`.
- **Cost:** Only at version 2: the leader decodes each commit once more, and each list of users takes a log entry. A commit in flight across an election gets 40001 after any change of the catalog.
- **Remains:** A leader of d01c3c0 checks nothing. Neither is a commit checked that stays in flight across `admin upgrade` as well.
