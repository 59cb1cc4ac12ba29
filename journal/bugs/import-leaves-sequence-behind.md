# An import left a sequence behind its rows

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** The next insert repeated an ID if the default was `pg_catalog.nextval(...)`, or if the identity was restarted during the import.
- **Cause:** The default was matched by the prefix `nextval(`, and only values from the input had limits.
- **Fix:** The pattern accepts the schema, parentheses and casts. Generated values have limits too.
- **Test:** `TestImportAdvancesQualifiedAndRestartedSequences`.
- **Cost:** Two comparisons for each generated integer.
