# A dump with a CHECK that depends on the zone or the clock did not restore

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** In a database with the zone America/New_York, `CHECK (day = created_at::date)` failed the restore with 23514.
- **Cause:** The load evaluated the constraint again, in UTC. `CHECK (ends_at >= now())` has the same cause.
- **Fix:** Under `ordex.dump_mode`, the `COPY` of a table's owner skips constraints that are not immutable. For PostgreSQL, the dump also sets the database's zone.
- **Rejected:** Adding them as `NOT VALID` would change the restored constraint.
- **Test:** `TestRowsThatPassedMutableChecksAreRestored`.
- **Cost:** Rows that were edited in a dump are not checked against such a constraint. PostgreSQL still refuses a row that the clock has made invalid, as with pg_dump.
- **Later:** This caused a regression, and was partly replaced: see [bug-dump-mode-outlasts-psql-load.md](dump-mode-outlasts-psql-load.md).
