# A subquery reads the setting of a later row

- **Found by:** An independent reviewer of the fixes to SQL (a model). It precedes them.
- **Symptom:** With one `set_config` for each outer row, a lateral subquery that reads a table saw the last row's value in every execution. PostgreSQL shows it the value of its own row, unless the setting is an index condition.
- **Cause:** The reads of a batch of outer rows start together, so all their calls precede the subquery's expressions.
- **Open:** No code was changed. `ordex.max_batch_rows = 1` corrects a setting in the select list, but a filter then has the first row's value in every execution, so batches of one row are not enough.
- **Left to try:** Those batches in a statement that both changes and reads a setting, with its filters on settings evaluated at the gateway.
- **Test:** `subquery_reads_setting_of_later_row.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
