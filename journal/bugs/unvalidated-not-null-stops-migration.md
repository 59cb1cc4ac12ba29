# A `NOT NULL` that is `NOT VALID` stopped a migration

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** `check` passed, and `start` ended with 23502 at an old row of PostgreSQL 18. Release 0.4 has it too.
- **Cause:** `objects.sql` read `attnotnull`, which is also set for such a constraint.
- **Fix:** The column is nullable, and no part of the key that identifies a row. The constraint becomes a `CHECK` that is `NOT VALID`, which the cutover adds.
- **Test:** `TestUnvalidatedNotNullBecomesCheck` in `tools/migrate`.
- **Cost:** A new NULL gets 23514 instead of 23502. A migration of such a table that release 0.4 began sees a changed schema, and must be canceled.
