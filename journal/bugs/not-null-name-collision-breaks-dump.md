# A repeated NOT NULL name broke a dump

- **Found by:** An independent tester of recent planner and catalog fixes (a model).
- **Symptom:** PostgreSQL refused a dumped table with 42710 if a NOT NULL had the name of another constraint. A regression from `bug-dropped-constraint-stays-enforced.md`.
- **Cause:** The name is stored unchecked, and was always dumped.
- **Fix:** The dump has the name only on the column whose NOT NULL `DROP CONSTRAINT` would drop. Refusing the repetition was rejected, since earlier releases accept it.
- **Test:** `TestDefinitionDoesNotRepeatConstraintName` in `sql/catalog`.
- **Cost:** None.
