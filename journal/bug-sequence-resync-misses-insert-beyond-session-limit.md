# A resynchronization misses a user beyond the limit of sessions

- **Found by:** An independent tester of the sequence fixes (a model).
- **Symptom:** With 2,000 open transactions on another gateway, RESTART and `setval` to the maximum repeat an ID.
- **Open:** Only 1,000 sessions are relayed. It shares [its cause](bug-sequence-resync-misses-user-of-paused-gateway.md).
- **Test:** `sequence_resync_misses_insert_beyond_session_limit.py` in testing/knownbugs, an expected failure.
