# A query that fits in a few passes was refused

- **Found by:** An independent tester of the executor (a model).
- **Symptom:** 53200 for a sort after a grouping of 255,000 groups, and for a sort with an indexed first key.
- **Cause:** A pass shrank only when its own step was large. An incremental sort has no passes.
- **Fix:** A pass that runs out of memory starts again with less. The outermost query sorts its whole input if that has at most 8
  runs of over 50,000 estimated rows.
- **Test:** `rewrites.sql` in `testing/differential`.
- **Cost:** A query that does not fit fails later. Not timed.
- **Later:** An incremental sort got passes too. One run of 90,000 rows among 110,000 of one row is sorted under a budget of 4 MB.
