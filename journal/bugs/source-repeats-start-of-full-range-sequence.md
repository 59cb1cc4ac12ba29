# The source repeats the start of a sequence that uses its type's whole range

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** An identity had `MINVALUE -2147483648`. After the cutover and a replicated `TRUNCATE ... RESTART IDENTITY`, `nextval` gave that value in both databases.
- **Cause:** Such a sequence has no unused range, so the fence exhausted it instead. [Only a moved sequence got another `START`](fence-of-sequences-ends-early.md).
- **Fix:** Its value and its `START` become the last value of its range, which Ordex gives only when it is exhausted or cycles.
- **Test:** `TestSequenceWithoutUnusedRangeGivesOnlyItsLastValue`, seen to fail without the fix.
- **Cost:** The source gives that value once after a restart, and always if the sequence cycles. A cycling one over all of `bigint` alternates it with -1. Until the fence is dropped,
  the source refuses a bound that excludes that value.
