# The source accepts some writes after the cutover

- **Found by:** The developer of the fixes to migration (a model), as what they leave.
- **Symptom:** After `migrate cutover`, inserts into an unlogged table and into a new partition of the source committed.
- **Cause:** [The triggers that refuse writes](source-accepts-writes-after-cutover.md) are statement triggers on the replicated tables and their partitions of
  that time. A sequence can have none.
- **Open:** No fix was attempted.
- **Left to try:** Triggers on unlogged tables too, and a row trigger on each partitioned table, which new partitions inherit.
- **Test:** `source_accepts_some_writes_after_cutover.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
