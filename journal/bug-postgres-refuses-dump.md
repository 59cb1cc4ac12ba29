# PostgreSQL refused some dumps

- **Found by:** an independent tester of backups (a model).
- **Symptom:** `uuid_generate_v4()` and `GRANT CREATE ON DATABASE ordex` failed, as do a column `xmin` and an enum with the name of a table.
- **Cause:** The dump lacked the extension, and named the database unconditionally. Ordex reserves fewer names than PostgreSQL.
- **Fix:** The dump creates `uuid-ossp` if a definition uses it, and makes the grant conditional. No dump can give the two names to PostgreSQL, so Ordex refuses new ones with the same errors. `ordex.allow_reserved_names` permits them, and restores set it.
- **Test:** `TestDumpWithAmbiguousTypesAndExtensionLoads`, `TestNamesThatPostgresRefusesNeedSetting`.
- **Cost:** A PostgreSQL database with another name does not get the grant. A migration that creates such a name, and psql with an older dump that has one, need the setting. Existing names stay, and PostgreSQL refuses their dump until they are renamed.
- **Later:** This caused a regression, and was partly replaced: see [bug-psql-refuses-released-dump-with-reserved-name.md](bug-psql-refuses-released-dump-with-reserved-name.md).
