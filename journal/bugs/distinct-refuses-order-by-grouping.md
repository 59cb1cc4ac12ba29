# SELECT DISTINCT could not be ordered by GROUPING

- **Found by:** An independent reviewer of fixes to SQL (a model), with random queries.
- **Symptom:** `SELECT DISTINCT grouping(k) ... ORDER BY grouping(k)` gave 42P10.
- **Cause:** Each call had a slot of its own, so two were never equal.
- **Fix:** Calls with equal arguments share a slot.
- **Test:** `differential/testdata/reports.sql`.
- **Cost:** None.
