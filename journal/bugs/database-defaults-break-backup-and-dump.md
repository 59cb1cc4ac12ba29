# Defaults of the database broke backups and dumps

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** A default `statement_timeout` ended them, and a database that was read-only by default could not be backed up.
- **Cause:** The tools kept the defaults of an application's session.
- **Fix:** Backup, restore, dump and import disable the three timeouts unless the DSN has them. A backup also disables the read-only default.
- **Test:** `TestBackupIgnoresDefaultsOfDatabase` and `TestDumpIgnoresTimeoutsOfDatabase`.
- **Cost:** One round trip for each connection.
