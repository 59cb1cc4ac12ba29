# A restored table could take the name of an enum

- **Found by:** An independent tester (a model), as a lead.
- **Symptom:** `restore --table --as` accepted the name of an enum, which CREATE TABLE refuses, and which PostgreSQL refuses in a dump.
- **Cause:** The restore compared the new name only with those of relations.
- **Fix:** It gives 42710 for an enum of the cluster, or one that is restored with the table. Names that the backup itself has are still accepted.
- **Test:** `TestNewNameOfTableCannotBeThatOfEnum`.
- **Cost:** None.
