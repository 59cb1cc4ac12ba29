# Without SUPERUSER, a log of DDL fails verify after the cutover

- **Found by:** An independent tester of the fixes to migration (a model), and confirmed by another on PostgreSQL 14 and 18.
- **Symptom:** An event trigger that is enabled or `ENABLE ALWAYS` logs DDL in a migrated table. After the `cutover` of the tables' owner, `verify` fails, since the source has more rows in that table. The other tables are equal.
- **Cause:** `cutover` stops the sequences and drops its publication after the last write that Ordex gets. Only a superuser can keep those statements from firing the trigger.
- **Open:** In release 0.4, `cutover` did not end within 40 s on such a source, and kept waiting for writes to stop. No fix was attempted. The rows do differ, and `verify` cannot tell which of them `cutover` caused.
- **Test:** `event_trigger_fails_verify_after_cutover.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing was changed.
