# CREATE INDEX rewrote unrelated literals

- **Found by:** an independent tester of clients (a model).
- **How it showed:** With `created_at >= '2024-01-01' AND issued_on >= '2024-01-01'`, the date became the UTC text of the timestamptz, so a partial unique index covered other rows than declared.
- **Cause:** The replacements of literals that depend on the session were keyed by text.
- **Fix:** The binder records the types that each literal's node gets, and only those nodes are replaced (`planner/stored_literal.go`).
- **Test:** `ddl/testdata/stored_literals.sql`, which is compared with PostgreSQL.
- **Cost:** `expr.Constant` has one more pointer.
