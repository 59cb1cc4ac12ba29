# A change of a sequence's type revoked inserts into its serial column

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** After `ALTER SEQUENCE ... AS bigint`, a role with only INSERT on the table got 42501.
- **Cause:** The statement moved the sequence out of its table, and the column's new default called `nextval`, which checks privileges.
- **Fix:** The sequence stays in its table, and the column stores its type, as an identity column does. Dumps state both types. The other statements that move a sequence out end the column's being serial, and are unchanged.
- **Test:** `TestSerialInsertNeedsNoPrivilegeAfterChangeOfSequenceType` in `sql/ddl`. `TestTypesOfSerialSequencesAreRestored` in `tools/dump` guards the dumps.
- **Cost:** At cluster version 2, `AS` has no effect on such a sequence, as on d01c3c0.
