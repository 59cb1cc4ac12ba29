# A cast of a column to regclass needed no USAGE on the schema

- **Found by:** The author of the check of casts (a model).
- **Symptom:** `name::regclass` and `pg_get_serial_sequence` resolved names in a schema that the role could not use.
- **Cause:** Names from rows were exempt for the sake of `information_schema`, and the function had no check.
- **Fix:** Both are checked, since [`information_schema` omits such names](listed-table-fails-regclass-cast.md).
- **Test:** `session/testdata/revoked_privileges.sql`, which is compared with PostgreSQL.
- **Cost:** A query that casts every name from `pg_tables` fails for such a role, as in PostgreSQL.
