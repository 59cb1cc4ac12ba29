# The failback reverts an unused bound of a sequence

- **Found by:** The developer of [an earlier fix](failback-fails-after-sequence-uses-negative-range.md) (a model), as what it leaves. No release has it.
- **Symptom:** After the cutover, a `serial` got `MINVALUE -2147483648` in both databases. After the failback, its minimum in the source was 1.
- **Cause:** The fence used the same bound, so its drop took the user's for its own.
- **Fix:** The fence's bound is 13 away from the limit of the type, and only that exact value is replaced. A change of the type no longer moves it.
- **Test:** `TestFailbackKeepsBoundAtLimitOfType`, seen to fail without the fix. The script `failback_reverts_unused_bound_of_sequence.py` passed, and is removed.
- **Cost:** Two tests expect other values from a fenced sequence.
