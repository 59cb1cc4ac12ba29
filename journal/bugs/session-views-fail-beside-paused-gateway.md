# pg_stat_activity failed beside a paused gateway

- **Found by:** An independent tester of the fixes for blocked disks (a model).
- **Symptom:** While one gateway was paused, a burst of over 112 queries of `pg_stat_activity` or `pg_stat_statements` gave 58000.
- **Cause:** Meta had begun to relay 16 lists at a time, and each waited 2 s for the silent gateway.
- **Fix:** A list omits a gateway that has sent no heartbeat for 5 s, and counts it as silent.
- **Test:** `TestListDoesNotCallASilentGateway`.
- **Cost:** None.
