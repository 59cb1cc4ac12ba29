# A resynchronization with a change of the table misses an open user

- **Found by:** An independent tester of the sequence fixes (a model).
- **Symptom:** After RESTART, ALTER TABLE and `setval` to the maximum, the ID of an open transaction that had only called `nextval` is repeated.
- **Open:** The check of open users exempts a locked table. Left to try: exempt only the users that have written that table.
- **Test:** `sequence_resync_with_table_change_misses_open_user.py` in testing/knownbugs, an expected failure.
