# Migrate runs the function of an index as its own role

- **Found by:** An independent tester of recent fixes (a model). Release 0.4 has it too.
- **Symptom:** An ordinary role owned a migrated table, with an index whose predicate called its immutable function. `start` and `verify` ran that function as the superuser.
  A function in a statistics object or a partition key does the same, the latter already in `check`.
- **Cause:** PostgreSQL's planner evaluates such a call in each query of the table, as the role of that query. `pg_get_partition_constraintdef` and the creation of a row trigger evaluate a partition key.
- **Fix:** A superuser runs each query of such a table in a temporary `SECURITY DEFINER` function of its owner, where the role cannot be reset. The transaction is read-only and
  is rolled back, and the prepared statements are dropped. A temporary view gives the owner the rows that it cannot read. The row trigger of the fence is created in a
  security-restricted operation, like the repair of a failback. A replica identity is not restored if its index now has an expression.
- **Rejected:** `SET ROLE`, which the function can reset. `COPY` of the table itself, as in `pg_dump`, which reads no generated column, sample or range of blocks.
  Using the function only for tables with such code, since the owner can add that at any time.
- **Open.** Only the first of these was reproduced, and none was attempted:
  - A role that is no superuser still queries as itself. It cannot skip event triggers, and may lack `TEMPORARY`.
  - Before PostgreSQL 17, a snapshot does so too if an event trigger would fire for the temporary function. Its writes could make each comparison fail.
  - Statements name their relations, so an owner can replace a sequence or an index between the query of the catalog and the statement.
  - Before PostgreSQL 16, a subscription applies changes as its owner, which must be a superuser.
- **Test:** `TestFunctionsOfTablesRunAsTheirOwner`, `TestFenceEvaluatesPartitionKeyAsOwner`, `TestCancelEvaluatesNoReplacedIdentityIndex` and `TestSuperuserCopiesRowsThatTheirOwnerCannotRead`,
  seen to fail without the fix. `migrate_runs_function_of_index_as_its_role.py` in testing/knownbugs shows the first open case.
- **Cost:** The source buffers each part of a table, usually 32 MiB, in a temporary file. `verify` of a million rows took 0.9 to 1.0 s, and 0.9 to 1.7 s before (three alternating runs, busy machine).
  A table that needs the view is read once more for its sample, and its columns cannot be dropped or altered meanwhile. In the open cases, the owner can get the privileges of the role of `migrate`.
