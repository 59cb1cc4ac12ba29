# A merged scan of many prefixes exceeded a small budget

- **Found by:** A review of the known issues, and independent testers of the core and of clients (models).
- **Symptom:** With a budget of 64 kB, a page over 200 prefixes of an index got 53200. At the default budget, so did a page of rows of 320 kB in
  64 hash buckets, and a skip scan over 40,000 values.
- **Cause:** Each prefix holds a position and a reply at once.
- **Fix:** If the positions would take over half of the budget, the scan merges a batch of prefixes at a time, up to the `LIMIT` if it has one, and sorts their entries.
  If the replies do not fit, it starts again with smaller batches, and skips the rows that it has returned.
- **Test:** `TestMergeOfManySpansFitsASmallBudget` and `TestMergeOfWideRowsFitsItsBudget` in `exec`, and `TestMergedScanContinuesAfterItsRowsOutgrowTheBudget` in `sql/session`.
- **Cost:** A scan whose positions take between half and all of the budget now returns its first row only after its last batch (not timed).
