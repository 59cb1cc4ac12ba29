# Valid statements failed without 0A000

- **Found by:** An independent tester of clients (a model).
- **Symptom:** A parameter in a conflict target gave 42P02, `enum_range` with bounds 42883, and the input `now()` 22007.
- **Cause:** The binder did not know the first two constructs, nor the date parser the parentheses.
- **Fix:** The first two give 0A000, and `now()` is read as `now`. The script's custom setting has an entry of its own.
- **Test:** `testUnsupportedConstructs` in `sql/session`, `column_options.sql` in `sql/ddl`.
- **Cost:** None.
