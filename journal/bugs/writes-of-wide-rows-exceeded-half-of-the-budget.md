# Writes of wide rows, and percentiles of few values, got a false 53200

- **Found by:** Independent testers of queries (models).
- **Symptom:** At the default budget, an upsert or a joined `UPDATE` failed for rows of 3 MB that came from a table, and for any row near the limit. Below about 260 kB, so did `mode` and percentiles over a few distinct values.
- **Cause:** A writing statement's plan had half of the budget, even if the half for `RETURNING` rows and `ON CONFLICT` keys was empty, and a join holds three copies of a row. A percentile merged equal values only after 2,048.
- **Fix:** The plan borrows from the other half for wide rows. A percentile merges equal values from 32 on.
- **Test:** `TestWritesThatJoinTheWidestRowsFitDefaultBudget` and `TestPercentilesOfFewValuesFitSmallBudget`.
- **Cost:** None.
