# A dump repeated the name of a NOT NULL in a later CHECK

- **Found by:** An independent tester of dumps (a model).
- **Symptom:** PostgreSQL refused a clock-dependent CHECK of a dump if a NOT NULL of its table had the same name.
- **Cause:** The table was formatted without the CHECKs that follow the rows, so the test for repeated names did not see them.
- **Fix:** Such a NOT NULL is dumped without its name.
- **Test:** `TestDefinitionDoesNotRepeatConstraintName`.
- **Cost:** None.
