# Frequent REFRESH kept an index build from ending

- **Found by:** An independent tester of materialized views (a model).
- **Symptom:** `CREATE INDEX` on a materialized view finished only after the last of continuous refreshes.
- **Cause:** A build holds no lock between its steps. Each `REFRESH` or `TRUNCATE` replaced the rows, and the build started again.
- **Fix:** After such a failure, the next attempt holds `SHARE UPDATE EXCLUSIVE`.
- **Test:** `TestIndexBuildEndsBesideFrequentReplacementOfRows`.
- **Cost:** Schema changes of the table, `REFRESH` included, wait for that attempt, as in PostgreSQL.
