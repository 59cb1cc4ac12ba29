# The restore of a table refused an earlier foreign key

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** `restore --table` failed with 42804 for a key of d01c3c0 from `numeric` to `integer`, and left the table without it. psql failed on such a dump, and merged two named keys with the same columns.
- **Cause:** Two fixes had made `ALTER TABLE` and `CREATE TABLE` follow PostgreSQL unless `ordex.dump_mode` was on, which neither load sets.
- **Fix:** Both changes are undone.
- **Test:** `TestKeysOfEarlierReleasesAreAccepted` in `sql/ddl`.
- **Cost:** Two smaller bugs are open again: [the accepted key](rare-definitions-differ-from-postgres.md) and [the two keys](constraint-names-differ-from-postgres.md).
- **Rejected:** Setting `ordex.dump_mode` in the restore would leave psql and existing migrations failing.
- **Later:** Once gateways recognized the layout of those dumps, both changes were made again, and the restore sets the mode. The tests are now
  `TestKeysOfEarlierReleasesAreAcceptedInDumps` and `TestTableRestoreKeepsEarlierForeignKeyAndEnumOfDefault`.
