# The import refused a file with only NULLs

- **Found by:** An independent tester of the operator's tools (a model), as a lead.
- **Symptom:** A CSV file of empty lines for a table of one column gave "nothing to import", or beside other files a false warning.
- **Cause:** The scan did not know the number of columns, and counted no empty line.
- **Fix:** The initial check of the table returns that number. With one column, an empty line is counted and sampled.
- **Test:** `TestImport/only_nulls`.
- **Cost:** None.
