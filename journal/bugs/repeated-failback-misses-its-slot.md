# A repeated failback failed without its slot

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** `failback` was killed during its `DROP SUBSCRIPTION`, and the next one failed with "find a valid slot", while the source still refused writes.
- **Cause:** That statement drops the slot in Ordex before it commits. While the subscription existed, `failback` waited for its slot again.
- **Fix:** Once the failback is recorded in Ordex, a missing slot counts like a missing subscription, so only the cleanup is repeated.
- **Test:** `TestFailbackResumesAfterDropOfItsSlot`, seen to fail without the fix.
- **Cost:** None.
