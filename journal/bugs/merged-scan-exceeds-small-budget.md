# A merged scan of many prefixes exceeded a small budget

- **Found by:** A review of the known issues (a model).
- **Symptom:** With a budget of 64 kB, a page over 200 prefixes of an index got 53200.
- **Cause:** Each prefix holds a position and a reply at once.
- **Fix:** If the positions would take over half of the budget, the scan merges a batch of prefixes at a time, up to the `LIMIT` if it has one, and sorts their entries.
- **Test:** `TestMergeOfManySpansFitsASmallBudget` in `exec`.
- **Cost:** A scan whose positions take between half and all of the budget now returns its first row only after its last batch (not timed).
