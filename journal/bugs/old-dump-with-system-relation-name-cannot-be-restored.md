# An old dump with the name of a system relation could not be restored

- Found by: an independent tester of stored definitions (a model).
- Symptom: the restore of a dump of d01c3c0 with a table `pg_config` failed with 42P01.
- Cause: since 2b570c7 the names of the system relations of PostgreSQL hide those of `public`, and old dumps do not qualify them.
- Fix: `ordex restore` qualifies such names where only a table or a sequence of the dump can be meant. The first version missed `nextval` in defaults. Putting `public` before `pg_catalog` in the search path was rejected, because a role could then hide built-in objects from a restore.
- Test: `TestRestoreOfUnqualifiedSystemRelationName`.
- Cost: psql does not rewrite an old dump, so it still fails there.
