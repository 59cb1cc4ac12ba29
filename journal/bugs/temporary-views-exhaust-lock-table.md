# The temporary views of a snapshot exhausted the source's lock table

- **Found by:** An independent tester of fixes (a model). It is a regression of [a fix](migrate-runs-function-of-index-as-its-role.md), and no release has it.
- **Symptom:** With 1,500 partitions under `FORCE ROW LEVEL SECURITY`, the sessions of `start` and `verify` ended with "out of shared memory", and left 22,500 temporary views in the source. With 300, none stayed.
- **Cause:** Each connection has a view of each table that its owner cannot read. PostgreSQL drops a session's temporary objects in one transaction, and all sessions ended together.
- **Fix, in part:** A snapshot drops each view in its own transaction before it closes a connection.
- **Open:** A command that is interrupted, or loses its connections, still leaves them to PostgreSQL, as does one that would [fire an event trigger](drop-of-temporary-view-fires-event-trigger.md). No fix was attempted.
- **Left to try:** Views that all connections share, which could not be temporary.
- **Test:** `TestTemporaryViewsDoNotExhaustLockTable` in `tools/migrate`, seen to fail without the fix. For the rest `killed_migration_leaves_temporary_views.py` in testing/knownbugs, an expected failure.
- **Cost:** One more transaction per view and connection.
  Creating the views made `verify` of those 1,500 partitions take 22 s instead of 1.3 s, and dropping them too 44 s (one run each, on an overloaded machine).
