# A subquery reads the setting of a later row

- **Found by:** An independent reviewer of the fixes to SQL (a model). It precedes them.
- **Symptom:** With one `set_config` for each outer row, a lateral subquery that reads a table saw the last row's value in every execution. PostgreSQL shows it the value of its own row, unless the setting is an index condition.
- **Cause:** The reads of a batch of outer rows start together, so all their calls precede the subquery's expressions.
- **Open:** No fix was attempted.
- **Left to try:** Batches of one row in a statement that both changes and reads a setting.
- **Test:** `subquery_reads_setting_of_later_row.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
