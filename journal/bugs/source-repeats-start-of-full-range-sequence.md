# The source repeats the start of a sequence that uses its type's whole range

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** An identity had `MINVALUE -2147483648`. After the cutover and a replicated `TRUNCATE ... RESTART IDENTITY`, `nextval` gave that value in both databases.
- **Cause:** Such a sequence has no unused range, so the fence exhausts it instead. [Only a moved sequence gets another `START`](fence-of-sequences-ends-early.md).
- **Open:** No fix was attempted.
- **Left to try:** Setting the `START` of an exhausted sequence to the far end of its range.
- **Test:** `source_repeats_start_of_full_range_sequence.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
