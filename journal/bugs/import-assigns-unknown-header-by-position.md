# An import loaded an unknown header by position, and lost the first row of a file without one

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** `id,surname,given` filled `first_name` and `last_name` in the wrong order, with a warning. With `--header --columns`, the pieces of a divided file each lost a row, without one.
- **Cause:** A header counted as matching if none of its names was in another position.
- **Fix:** Without `--columns`, every name must match. With it, a line that names no column is refused if it has a number, or differs between the files.
- **Test:** `TestHeadersLineEndingsAndEmptyRows`.
- **Cost:** A header with other names needs `--columns`.
