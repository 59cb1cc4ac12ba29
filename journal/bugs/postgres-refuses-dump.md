# PostgreSQL refused some dumps

- **Found by:** an independent tester of backups (a model).
- **Symptom:** `uuid_generate_v4()` and `GRANT CREATE ON DATABASE ordex` failed, as did a column `xmin` and an enum with the name of a table.
- **Cause:** The dump lacked the extension, and named the database unconditionally. Ordex reserved fewer names than PostgreSQL.
- **Fix:** The dump creates `uuid-ossp` if a definition uses it, and makes the grant conditional. No dump can give the two names to PostgreSQL, so Ordex refuses new ones with the same errors, except in the load of a dump.
- **Test:** `TestDumpWithAmbiguousTypesAndExtensionLoads`, `TestNewNamesThatPostgresRefusesAreRefused`.
- **Cost:** A PostgreSQL database with another name does not get the grant. A migration can no longer create such a name. Existing names stay, and `ordex dump` lists them. [psql needs a setting](psql-refuses-released-dump-with-reserved-name.md) for an older dump that has one.
