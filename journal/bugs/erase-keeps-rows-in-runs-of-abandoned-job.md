# Erasure left rows in the sorted runs of an open job

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** After the gateway of a `CREATE INDEX` was killed and the table dropped, `admin erase` succeeded while `runs/` had the table's values.
- **Cause.** The command waited only for the GC watermark and for moves. The dead gateway's pin expired before its job, and stores deleted runs only in the background.
- **Fix.** It waits for the jobs that are open once the watermark has passed its timestamp, and then erases at a later one, by which they had dropped their indexes.
  A store deletes the runs of ended jobs before it answers.
- **Test.** `TestEraseWaitsForOpenJobsAndRemovesTheirRuns` in `tools/admin`.
- **Cost.** Erasure waits for every open job but a backup, which it names, and then for `--gc-delay` again. An interrupted import holds it until it is resumed, cancelled or timed out.
