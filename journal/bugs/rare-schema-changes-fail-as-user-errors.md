# Valid schema changes fail as if the user had made a mistake

- **Found by:** An independent auditor of the testers' reports (a model).
- **Symptom:** `ALTER COLUMN ... TYPE text[]` gave 42704 under the default `ARRAY['open']::state[]`. `[NOT] ENFORCED` and `NOT NULL` as a table constraint gave 42601.
- **Cause:** A default can name only the enum of its own column, and a change of type rewrote only a single literal. The parser has the grammar of PostgreSQL 17.
- **Fix:** `ConvertEnumDefault` rewrites the casts in any default of literals, casts and arrays. Another default, such as `least('open'::state, 'done')`, could change its value as text, and gives 0A000 with a hint. A syntax error at one of the two clauses becomes 0A000.
- **Test:** ddl/testdata/rare_definitions.sql, `TestTypeChangeRefusesDefaultThatOrdersLabels` and `TestNewerConstraintClausesAreUnsupported`.
- **Cost:** A statement with a syntax error at `NOT` or `ENFORCED` is scanned once more.
