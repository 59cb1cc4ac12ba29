# A dump named enums ambiguously

- **Found by:** an independent tester of backups (a model).
- **Symptom:** An enum named `interval` was loaded as the built-in type, and PostgreSQL did not find an enum outside `public` in a constraint or an index.
- **Cause:** The dump omitted `public`, and printed stored expressions as they were typed.
- **Fix:** Column types and casts get their schema when they are formatted, which also covers existing tables.
- **Test:** `TestDumpWithAmbiguousTypesAndExtensionLoads`.
- **Cost:** `pg_get_constraintdef` and `pg_get_indexdef` qualify such an enum even if it is on the search path.
