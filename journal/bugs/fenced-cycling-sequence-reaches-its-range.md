# A fenced sequence that cycles reaches its own range

- **Found by:** An independent tester of recent fixes (a model). No release has it.
- **Symptom:** After the cutover, the 34th `nextval` of a sequence `AS smallint INCREMENT 1000 CYCLE` in the source was positive, and so in the range that Ordex uses.
- **Cause:** Since the fence [sets no `NO CYCLE`](failback-reverts-later-options-of-sequence.md), such a sequence counted up from the minimum of its type.
- **Fix:** A cycling `smallint` or `integer` sequence that nothing in the source needs also gets the extreme increment, and so returns to that minimum at each step.
  So does the sequence of a column with fewer than 2^30 unused values. A `smallserial` had reached its range after 32,769 calls of `nextval`, and now gets 2200H from the second.
- **Open:** In a source with an event trigger, each sequence still counts up, since an exhausted one could fail every schema change, also the drop of the fence.
- **Rejected:** A bound at the end of the unused range, which would refuse a later `START` in the source.
- **Test:** `TestCyclingSequenceNeverReachesItsRange` and `TestColumnSequenceWithFewUnusedValuesNeverReachesItsRange`, seen to fail without the fix, and for the rest
  `fenced_sequence_of_column_reaches_its_range.py` in testing/knownbugs, an expected failure.
- **Cost:** A cycling sequence gives the same value each time. For a column with few unused values, a writer with `ordex.allow_writes` must give the key.
