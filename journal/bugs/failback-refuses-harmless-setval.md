# Failback refused a harmless setval

- **Found by:** An independent tester of recent fixes (a model). No release has it.
- **Symptom:** After the same `setval` in both databases, `failback` failed until `cutover` was repeated. Release 0.4 accepts that.
- **Cause:** The state after a `setval` can equal that after a `nextval`, and `failback` refused both.
- **Fix:** If no `nextval` is certain and Ordex has reached the value, `failback` only warns, since a refusal prevents nothing. It still fails if it would move the source's sequence backwards.
  `verify` still fails, since the source's sequence can give Ordex's values until `cutover` is repeated.
- **Test:** `TestFailbackAcceptsSetValuesThatTargetHasReached`, seen to fail without the fix. The two uncertain cases of `TestValuesOfBothDatabasesAreReported` now leave the source ahead.
- **Cost:** `failback` only warns of a `nextval` in the source that left `log_cnt` at 0, if Ordex has given that value too.
