# A repeated import reported that its table was altered

- **Found by** an independent tester of backups and imports (a model).
- **Symptom.** A repeated command sent all rows again and failed with "was altered, truncated or dropped", although the table had exactly the imported rows.
- **Cause.** It read the table before the first job was published, and began a second job, with the old definition, afterwards.
- **Fix.** After it has begun or found its job, a join compares the table at a new snapshot. If that has changed, the job ends with 40001, and the
  client joins again and learns that the table is not empty.
- **Test.** `TestJoinWithASnapshotFromBeforeThePublicationLeavesNoJob`.
- **Cost.** One more snapshot for each join.
