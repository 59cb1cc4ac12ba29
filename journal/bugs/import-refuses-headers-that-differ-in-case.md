# An import refused files whose headers differed only in letter case

- **Found by:** An independent tester of the recent fixes to the tools (a model).
- **Symptom:** With `--header --columns`, `Name,City` and `name,city` gave the error that one may be a row.
- **Cause:** The first lines were compared exactly.
- **Fix:** They are compared regardless of case, as names are.
- **Test:** `TestHeadersLineEndingsAndEmptyRows`.
- **Cost:** None.
