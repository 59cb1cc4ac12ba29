# Drivers never prepared a stale statement again

- **Found by** an independent tester of clients (a model).
- **How it showed:** after `ADD COLUMN`, cached statements of ActiveRecord, JDBC and asyncpg failed with 0A000 for the life of the connection.
- **Cause:** they recognize the error by its routine field, which was absent.
- **Fix:** the error has the routine `RevalidateCachedQuery`.
- **Test:** `testReplanning`.
- **Cost:** none.
