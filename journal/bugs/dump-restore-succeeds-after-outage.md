# The restore of a dump reported success after an outage during a refresh

- **Found by:** An independent tester of the recent fixes to the tools (a model).
- **Symptom:** With the stores down, a materialized view stayed unpopulated, and the exit status was 0.
- **Cause:** Error 58000 counted as one of the view's query.
- **Fix:** It fails the restore, as do an expired snapshot, a full disk and a lock timeout.
- **Test:** `TestOnlyErrorsOfQueryLeaveViewUnpopulated`.
- **Cost:** None.
