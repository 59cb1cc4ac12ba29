# A fenced sequence that cycles reaches its own range

- **Found by:** An independent tester of recent fixes (a model). No release has it.
- **Symptom:** After the cutover, the 34th `nextval` of a sequence `AS smallint INCREMENT 1000 CYCLE` in the source was positive, and so in the range that Ordex uses.
- **Cause:** Since the fence [sets no `NO CYCLE`](failback-reverts-later-options-of-sequence.md), such a sequence counted up from the minimum of its type.
- **Fix:** A cycling `smallint` or `integer` sequence that nothing in the source needs also gets the extreme increment, and so returns to that minimum at each step.
  So does the sequence of a column with fewer than 2^30 unused values. A `smallserial` had reached its range after 32,769 calls of `nextval`, and now gets 2200H from the second.
- **Open:** In a source with an event trigger, each sequence still counts up, since an exhausted one could fail every schema change, also the drop of the fence.
  A repeated `cutover` fences it again once it has reached its range, and until then [`verify` and `failback` report it](source-accepts-nextval-of-later-sequence.md).
- **Failed attempts,** in SQL, with the same results on PostgreSQL 14 and 18. Both gave 2200H within 40,000 calls instead of a positive value:
  - `MAXVALUE -13`, at the end of the unused range. A later `START 1000`, `RESTART 1000` or `setval` in the source then failed, and `AS int` no longer raised the maximum.
  - `INCREMENT -1` from -13. A later `NO MAXVALUE` then [set -1](fence-reverses-direction-of-sequence.md), and after `setval` to 500 it gave 499, a used key.
    Once it was exhausted, an event trigger that logs to its table failed `DROP SCHEMA`, so the fence could not be dropped. Any bound has that effect.
- **Rejected:** Exhausting it unless a function's text names it or its table. A trigger can compute that name, and would then fail every schema change.
- **Test:** `TestCyclingSequenceNeverReachesItsRange` and `TestColumnSequenceWithFewUnusedValuesNeverReachesItsRange`, seen to fail without the fix, and for the rest
  `fenced_sequence_of_column_reaches_its_range.py` in testing/knownbugs, an expected failure.
- **Cost:** A cycling sequence gives the same value each time. For a column with few unused values, a writer with `ordex.allow_writes` must give the key.
