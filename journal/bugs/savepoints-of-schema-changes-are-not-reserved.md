# Savepoints of schema changes were not reserved

- Found by: an independent tester of the gateway under stress (a model).
- Symptom: 1,000 savepoints, each after a change of a table of 1,000 columns, took a gateway to 391 MiB.
- Cause: each savepoint keeps a version of the catalog's maps, of the changed definitions and of the list of changes, but was charged 256 bytes.
- Fix: it is charged an estimate of what it does not share with the savepoint before it. Texts that a later statement replaces are not counted.
- Test: `TestSavepointsOfSchemaChangesAreReserved`.
- Cost: such a transaction can get 53000. Released savepoints cost nothing.
