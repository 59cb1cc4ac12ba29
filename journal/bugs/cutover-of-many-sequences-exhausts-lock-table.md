# The cutover of many sequences exhausts the source's lock table

- **Found by:** An independent tester of recent fixes (a model). No release has it.
- **Symptom:** With 8,000 sequences and PostgreSQL's defaults, `cutover --failback` failed twice with `out of shared memory`. The source refused writes, both databases gave the same `nextval`,
  and `failback` failed since the subscription was not running. `check` and `start` had not objected.
- **Cause:** One transaction [alters every sequence](source-accepts-nextval-after-cutover.md), and [creates a second one for each](cutover-stops-subscribers-of-source.md), so it holds two locks for each. It runs after the cutover has committed.
- **Fix:** `cutover` compares the number of sequences with the lock table before it changes anything, and names the setting that it needs.
- **Rejected:** Batches, since one `DROP SCHEMA` restores all sequences.
- **Test:** `TestCutoverRefusesMoreSequencesThanTheSourceCanLock`.
- **Cost:** With PostgreSQL's defaults, a superuser's cutover of over about 3,900 sequences needs a restart of the source. 0.4 did not, but let both databases give the same values.
