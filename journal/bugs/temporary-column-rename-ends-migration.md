# A column that was renamed and renamed back ended a migration

- **Found by:** An independent tester of migration (a model).
- **Symptom:** A write in between stopped `start` for good. If two columns had exchanged their names, their values were exchanged.
- **Cause:** A change's columns were found by name.
- **Fix:** They are found by their order, once the current schema is known to be unchanged.
- **Test:** `TestTemporarilyRenamedColumnsKeepTheirValues`.
- **Cost:** None.
