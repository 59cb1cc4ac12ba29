# A resynchronization misses a user beyond the limit of sessions

- **Found by:** An independent tester of the sequence fixes (a model).
- **Symptom:** With 2,000 open transactions on another gateway, RESTART and `setval` to the maximum repeat an ID.
- **Cause:** A gateway relayed only 1,000 sessions, and [the incomplete list](sequence-resync-misses-user-of-paused-gateway.md) counted as complete.
- **Fix:** The request names the sequence, and a gateway lists only its users.
- **Test:** `TestSetvalAtVersion2FindsUserAmongManySessions`.
- **Cost:** A new field in the request. A gateway of d01c3c0 ignores it, so one with over 1,000 sessions gives such a `setval` 40001.
