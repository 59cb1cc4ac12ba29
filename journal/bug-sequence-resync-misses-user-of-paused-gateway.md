# A resynchronization misses a user on a paused gateway

- **Found by:** An independent tester of the sequence fixes (a model).
- **Symptom:** After RESTART and `setval` to the maximum, the ID of an open transaction on a gateway that was paused for 4 s is repeated.
- **Open:** An incomplete list of sessions counts as having no users. Left to try: count it as having one.
- **Test:** `sequence_resync_misses_user_of_paused_gateway.py` in testing/knownbugs, an expected failure.
