# The way back stopped at a table with forced row security

- **Found by:** An independent tester of migration (a model).
- **Symptom:** Its first change stopped the subscription.
- **Cause:** From version 16 on, PostgreSQL applies changes as the table's owner.
- **Fix:** `check` has a note, and `cutover --failback` refuses the table. `TestRandomRoundTrips` then found the same stop at a partition with another owner, which is refused too.
- **Rejected:** `run_as_owner`: the triggers and functions of the table's owner would run as a superuser.
- **Test:** `TestTablesThatCannotFailBackAreRefused`.
- **Cost:** None.
