# A disconnect leaked held cursors

- **Found by** an independent tester of load and limits (a model).
- **How it showed:** their memory and snapshots stayed until the gateway restarted, which stopped garbage collection.
- **Cause:** closing a session only rolled back, which keeps the cursors of committed transactions.
- **Fix:** it closes all portals.
- **Test:** `testHeldCursorDisconnect`.
- **Cost:** none.
