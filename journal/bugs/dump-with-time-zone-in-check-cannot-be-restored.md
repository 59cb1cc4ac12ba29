# A dump with a time literal in a CHECK did not load

- **Found by:** an independent tester of backups (a model).
- **How it showed:** In a database with the zone Asia/Tokyo, the dumped rows violated `CHECK (created_at >= '2024-01-01')` when they were loaded in UTC.
- **Cause:** The literal was stored without its zone.
- **Fix:** See [stored time literals](stored-time-literal-follows-session.md).
- **Test:** `ddl/testdata/stored_literals.sql`.
- **Cost:** None of its own.
