# Two creators of tables in one schema conflict

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** `restore --table` makes an open transaction that creates a table in the same schema fail with 40001, except in `public`.
- **Cause:** Each new member gave its schema, and its owner's role, a new version, so that a concurrent DROP could not also commit.
- **Fix:** From cluster version 3, all schemas and roles follow the rule of `public` (`ddl/required_objects.go`): a creator's commit uses the object as a writer uses a table, and a removal requires that nothing has used it since it looked for members. A creator also compares the names of row types and column sequences with the latest catalog, which meta does not.
- **Test:** `TestCreatorsInOneSchemaDoNotConflict`. `TestRemovalOfSchemaOrRoleConflictsWithNewRequirement` guards against orphans, and passed before too.
- **Cost:** One more snapshot for such a commit. Two commits within the same instant could give a column's sequence or an enum the name of a new table (bug-concurrent-commits-give-objects-one-name.md). At version 2 creators still conflict, since old gateways check only the version.
