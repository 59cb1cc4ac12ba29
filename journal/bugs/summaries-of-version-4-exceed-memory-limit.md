# The summaries of a long transaction exceeded the memory limit

- **Found by:** An independent tester of the core (a model).
- **Symptom:** Before `admin upgrade`, 200,000 small updates of a published table in one transaction took a gateway of 128 MiB to 194 MiB.
- **Cause:** [The check of net effects](slot-misses-writes-before-upgrade.md) kept a summary for each statement, and bounded only their key hashes.
- **Fix:** A statement continues the last summary of its table, unless the definition has changed or the table was truncated. Row changes are one ordered list.
- **Test:** `TestStatementsShareTheSummaryOfTheirTable`. It uses the new interface, so only the tester's script was seen to fail without the fix.
- **Cost:** A key hash takes 16 bytes instead of 8, up to 8 MiB in a transaction. Each statement copies the list of summaries, so that savepoints keep theirs.
