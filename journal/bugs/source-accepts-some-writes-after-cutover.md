# The source accepts some writes after the cutover

- **Found by:** The developer of the fixes to migration (a model), as what they leave.
- **Symptom:** After `migrate cutover`, inserts into an unlogged table and into a new partition of the source committed.
- **Cause:** [The triggers that refuse writes](source-accepts-writes-after-cutover.md) are statement triggers on the replicated tables and their partitions of
  that time. A sequence can have none.
- **Fix:** Unlogged tables get the triggers too, and each partitioned table a row trigger, which new partitions inherit. [`nextval`](source-accepts-nextval-after-cutover.md) remains.
- **Test:** `TestSourceRefusesWritesAfterCutover`.
- **Cost:** The role of the migration must also own the unlogged tables, which `check` reports.
