# The cutover of many sequences exhausts the source's lock table

- **Found by:** An independent tester of recent fixes (a model). No release has it.
- **Symptom:** With 8,000 sequences and PostgreSQL's defaults, `cutover --failback` failed twice with `out of shared memory`. The source refused writes, both databases gave the same `nextval`,
  and `failback` failed since the subscription was not running. `check` and `start` had not objected.
- **Cause:** One transaction [alters every sequence](source-accepts-nextval-after-cutover.md), and [creates a second one for each](cutover-stops-subscribers-of-source.md), so it holds two locks for each. It runs after the cutover has committed.
- **Open:** No fix was attempted.
- **Left to try:** Comparing the number of sequences with the lock table in `check` and before the pause. Batches alone would not do, since one `DROP SCHEMA` restores all of them.
- **Test:** `cutover_of_many_sequences_exhausts_lock_table.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
