# A fenced sequence that cycles reaches its own range

- **Found by:** An independent tester of recent fixes (a model). No release has it.
- **Symptom:** After the cutover, the 34th `nextval` of a sequence `AS smallint INCREMENT 1000 CYCLE` in the source was positive, and so in the range that Ordex uses.
- **Cause:** Since the fence [sets no `NO CYCLE`](failback-reverts-later-options-of-sequence.md), such a sequence counted up from the minimum of its type.
- **Fix:** A cycling `smallint` or `integer` sequence that nothing in the source needs also gets the extreme increment, and so returns to that minimum at each step.
- **Open:** The sequence of a column still counts up, and a `smallserial` reaches its range after 32,769 calls of `nextval`. An `INSERT` is refused before that call.
- **Rejected:** A bound at the end of the unused range, which would refuse a later `START` in the source. The sequence of a column keeps its increment, since admitted writers need distinct keys.
- **Test:** `TestCyclingSequenceNeverReachesItsRange`, seen to fail without the fix, and for the rest `fenced_sequence_of_column_reaches_its_range.py` in testing/knownbugs, an expected failure.
- **Cost:** Such a sequence gives the same value each time.
