# PostgreSQL refused some dumps (partly fixed)

- **Found by:** an independent tester of backups (a model).
- **Symptom:** `uuid_generate_v4()` and `GRANT CREATE ON DATABASE ordex` failed, as do a column `xmin` and an enum with the name of a table.
- **Cause:** The dump lacked the extension, and named the database unconditionally. Ordex reserves fewer names than PostgreSQL.
- **Fix:** The dump creates `uuid-ossp` if a definition uses it, and makes the grant conditional. The two names remain open: no dump can give them to PostgreSQL, and refusing them would keep existing dumps from loading into Ordex.
- **Test:** `TestDumpWithAmbiguousTypesAndExtensionLoads`.
- **Cost:** A PostgreSQL database with another name does not get the grant.
