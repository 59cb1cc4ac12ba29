# An open transaction with nextval stalls the cutover silently

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** `cutover` printed nothing for as long as a transaction that had called `nextval` stayed open, while the source already refused writes.
- **Cause:** The fence of the sequences waited for its lock.
- **Fix:** Such a transaction counts as a writer, so `cutover` names its process, and waits before it changes anything.
- **Test:** `TestCutoverNamesTransactionThatUsesSequence`.
- **Cost:** `cutover` waits for any transaction that holds such a lock. Release 0.4 did not.
